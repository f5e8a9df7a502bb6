"""Rank 0 loads an array from standard input, which may be a pipe. It dies once."""
import io
import signal
import sys

import numpy

import gridcast

world = gridcast.join()
if world.rank == 0:
    given = sys.stdin.buffer
    try:
        print("loaded", numpy.load(given if given.seekable() else io.BytesIO(given.read())).sum(), flush=True)
    except OSError as error:
        print("loaded nothing:", error, flush=True)
    if not world.rejoined:
        world.barrier()
        signal.raise_signal(signal.SIGKILL)
while world.successes < 2:
    try:
        world.barrier()
    except gridcast.MembershipChanged:
        pass
