"""usage: starts_behind_a_barrier.py upset|calm. On 2x3, rank 2 dies once its row has started a sum in a batch.

With `upset`, the batch before has failed.
"""
import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import gridcast
import numpy

world = gridcast.join()
row = world.split_rows()
with contextlib.suppress(gridcast.Failure, ArithmeticError), world.batch():
    if sys.argv[1] == "upset":
        raise ArithmeticError
world.barrier()
with contextlib.suppress(gridcast.Failure), world.batch():
    if world.rank == 2:
        while not (Path("started-0").exists() and Path("started-1").exists()):
            time.sleep(0.01)
        os.kill(os.getpid(), signal.SIGKILL)
    total = numpy.zeros(1)
    request = row.allreduce(numpy.ones(1), total, wait=False)
    Path(f"started-{world.rank}").touch()
    try:
        request.wait()
        print(f"the sum gave {total[0]:g}.", flush=True)
    except gridcast.MembershipChanged:
        print("the sum gave MembershipChanged.", flush=True)
