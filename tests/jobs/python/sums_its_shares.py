"""As programs/sums_its_shares.cpp, for ever."""
import contextlib
import os
import sys
import time

import numpy

import gridcast

GAIN = 1

with gridcast.join() as world:
    share = GAIN + sum(map(int, sys.stdin.read().split()))
    print(f"rank {world.rank} is process {os.getpid()}", flush=True)
    state = {"step": numpy.array(0)}
    while True:
        with contextlib.suppress(gridcast.RestoreNeeded):
            try:
                world.restore(state)
            except gridcast.NoCheckpoint:
                world.start_over(state)
            while True:
                print(f"the sum is {world.allreduce(share)}", flush=True)
                state["step"] += 1
                world.save(state)
                time.sleep(0.1)
