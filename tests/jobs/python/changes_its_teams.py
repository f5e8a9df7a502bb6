"""Sums within teams, which are split anew at step 2. The only saves are at steps 0 and 4.

Rank 1 is killed before the step that the argument gives.
"""
import os
import signal
import sys

import numpy

import gridcast

world = gridcast.join()
state = {"step": numpy.array(0), "total": numpy.array(0)}


def split() -> gridcast.Communicator:
    team: gridcast.Communicator = world.split("team", world.rank // 2 if state["step"] < 2 else world.rank % 2)
    return team


def is_to_die() -> bool:
    return bool(state["step"] == int(sys.argv[1]) and world.rank == 1 and not world.rejoined)


def run() -> None:
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    teams[:] = [world.reopen("team") or split()]
    while state["step"] < 4:
        if is_to_die():
            os.kill(os.getpid(), signal.SIGKILL)
        state["total"] += teams[0].allreduce(10 ** world.rank)
        state["step"] += 1
        if state["step"] == 2:
            teams[0] = split()
    world.save(state)


teams: list[gridcast.Communicator] = []
while True:
    try:
        run()
        break
    except gridcast.RestoreNeeded:
        pass
    except gridcast.Moved:
        sys.exit()
print(f"rank {world.rank} has {state['total']}.")
