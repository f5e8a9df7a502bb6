"""Three ranks follow docs/checkpoints.md, and rank 2 dies after the last call.

Once there is a file `go`, the others write their results and leave. They live on until `enough`.
"""
import os
import signal
import sys
import time
from pathlib import Path

import numpy

import gridcast


def wait_for(*names: str) -> None:
    while not all(Path(name).exists() for name in names):
        time.sleep(0.02)


try:
    world = gridcast.join()
    rank, is_newcomer = world.rank, world.rejoined
    if is_newcomer:
        Path(f"replaced-{rank}").touch()
finally:
    print("join() is over", flush=True)
step = numpy.array(0)
state = {"step": step}
while True:
    try:
        try:
            world.restore(state)
        except gridcast.NoCheckpoint:
            step[...] = 0
            world.start_over(state)
        step[...] = 1
        world.save(state)
        world.flush()
        break
    except gridcast.RestoreNeeded:
        pass
    except gridcast.Failure as failure:
        print(f"rank {rank} gives up: {failure}", flush=True)
        wait_for("enough")  # An earlier exit would cost the job its majority.
        sys.exit(1)

if rank == 2 and not is_newcomer:
    wait_for("computed-0", "computed-1")
    os.kill(os.getpid(), signal.SIGKILL)
Path(f"computed-{rank}").touch()
wait_for("go")
result = Path(f"result-{rank}")
print(f"rank {rank} {'overwrites' if result.exists() else 'writes'} its result", flush=True)
result.touch()
world.leave()
wait_for("enough")
