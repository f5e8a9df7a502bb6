"""usage: splits_in_its_set_up.py before|after. On 2x2, ranks sum along rows in steps 0 and 1, and then along columns.

They first split `before` or only `after` their first restore. The first job ends once step 3 is on disk.
"""
import os
import sys

import gridcast
import numpy


def split() -> gridcast.Communicator:
    return world.split_rows("team") if state["step"] < 2 else world.split_columns("team")


def work() -> None:
    team = world.reopen("team") or split()
    while state["step"] < 4:
        total = team.allreduce(world.rank)
        if world.rank == 0:
            print(f"step {state['step']} gives {total}", flush=True)
        state["step"] += 1
        if state["step"] == 2:
            team = split()
        if state["step"] == 3:
            world.save(state)
            world.flush()
            os._exit(0)


with gridcast.join() as world:
    state = {"step": numpy.array(0)}
    first = split() if sys.argv[1] == "before" else None
    world.survive(state, lambda: None, work)
