"""As programs/manual_loops.cpp, in Python."""
import contextlib
import os
import signal
import sys

import gridcast
import numpy

world = gridcast.join()
fatal_call = int(sys.argv[3]) if world.rank == int(sys.argv[2]) and not world.rejoined else 0
first = (world.rank + 1) / 10
calls = 0
kept = {}


def counted(communicator: gridcast.Communicator) -> gridcast.Communicator:
    global calls
    calls += 1
    if calls == fatal_call:
        os.kill(os.getpid(), signal.SIGKILL)
    return communicator


def smooth(x: float) -> float:
    sides = numpy.full(4, x)
    counted(world).halo(sides, sides)
    return float(sides[0] + sides[1]) / 3


def mix(group: gridcast.Communicator, x: float) -> float:
    return x + counted(group).allreduce(numpy.array([x]), op="exact") / 7


def reopen_or_split(name: str) -> gridcast.Communicator:
    return world.reopen(name) or getattr(counted(world), f"split_{name}")()


def checkpoints() -> float:
    step, x = numpy.array(0), numpy.array(first)
    state = {"step": step, "x": x}
    try:
        counted(world).restore(state)
    except gridcast.NoCheckpoint:
        counted(world).start_over(state)
    row = reopen_or_split("rows")
    while step < 2:
        with world.batch():
            x[...] = mix(world, mix(row, smooth(float(x))))
            counted(world)
        step += 1
        counted(world).save(state)
    counted(world).flush()
    return float(x)


def batch() -> float:
    with world.batch():
        x = smooth(mix(world, smooth(first)))
        counted(world)
    return x


def inner() -> float:
    for name in "rows", "columns":
        kept[name] = reopen_or_split(name)
    with world.batch():
        x = mix(kept["columns"], mix(kept["rows"], smooth(first)))
        counted(world)
    return x


def successes() -> float:
    while world.successes < 3:
        total = counted(world).allreduce(first)
    return total


while True:
    with contextlib.suppress(gridcast.RestoreNeeded, gridcast.MembershipChanged):
        print(f"bits {numpy.float64(globals()[sys.argv[1]]()).view(numpy.int64)} after {calls} calls")
        break
