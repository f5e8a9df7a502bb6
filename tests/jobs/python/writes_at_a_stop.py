"""Writes its diary in a `finally` that takes a while. With `stops`, its save is a stop at a checkpoint."""
import signal
import sys
import time

import numpy

import gridcast

world = gridcast.join()
state = {"step": numpy.array(0)}
try:
    world.restore(state)
except gridcast.NoCheckpoint:
    world.start_over(state)
buoys = [[number] for number in range(500_000)]
if sys.argv[1] == "stops":
    signal.raise_signal(signal.SIGUSR1)
try:
    world.save(state)
finally:
    until = time.monotonic() + 5
    while time.monotonic() < until:
        row = tuple(str(buoy[0]) for buoy in buoys[:1000])
    with open(f"diary-{world.rank}", "w") as diary:
        diary.write("step 1\n")
