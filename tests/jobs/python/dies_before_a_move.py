"""Once the file `go` exists, all save, and say whether the checkpoint has outlived whatever befell that."""
import contextlib
import signal
import time
from pathlib import Path

import gridcast
import numpy

world = gridcast.join()
state = {"step": numpy.array(0)}
if not world.rejoined:
    with contextlib.suppress(gridcast.NoCheckpoint):
        world.restore(state)
    world.start_over(state)
    print("has a checkpoint", flush=True)
    while not Path("go").exists():
        time.sleep(0.01)
    with contextlib.suppress(gridcast.RestoreNeeded):
        world.save(state)
        world.barrier()
try:
    world.restore(state)
    print("the restore gave a success", flush=True)
except gridcast.NoCheckpoint as failure:
    print(f"the restore gave {failure}", flush=True)
signal.pause()
