"""On 2x3, a batch of the world passes a value round a ring, and then sums along the row. Rank 5 dies once its
successor alone lacks that value, so that the rest of row 0 is in the sum. With `worker` or `claimed`, a worker makes
that, and with the second the batch claims the row."""
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import gridcast
import numpy


def timestep() -> None:
    if world.rank == 5 and step == 2:
        while not (Path("passed-2-1").exists() and Path("passed-2-2").exists()):
            time.sleep(0.01)
        os.kill(os.getpid(), signal.SIGKILL)
    world.exchange(ring, numpy.ones(1), numpy.zeros(1))
    Path(f"passed-{step}-{world.rank}").touch()
    if sys.argv[1:]:
        ThreadPoolExecutor(1).submit(row.allreduce, 1).result()
    else:
        row.allreduce(1)


with gridcast.join() as world:
    row = world.split_rows()
    ring = gridcast.Pattern("ring", [((world.rank + 1) % 6, 1)], [((world.rank - 1) % 6, 1)])
    step = 0
    while step < 4:
        try:
            with world.batch(*[row] * ("claimed" in sys.argv)):
                timestep()
            step += 1
        except gridcast.MembershipChanged:
            print("redoes its batch", flush=True)
