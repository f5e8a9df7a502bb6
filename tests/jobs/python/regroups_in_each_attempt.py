"""On 3x4, ranks sum along rows in steps 0 and 1, and from then on along columns. They split before they restore.

Each job makes two steps, and ends once those are on disk. In a resumed job, rank 0 dies once before its first step.
"""
import os
import signal

import gridcast
import numpy


def split() -> gridcast.Communicator:
    return world.split_rows("team") if state["step"] < 2 else world.split_columns("team")


def work() -> None:
    if state["step"] > 0 and world.rank == 0 and not world.rejoined:
        os.kill(os.getpid(), signal.SIGKILL)
    team = world.reopen("team") or split()
    everyone = kept or world.reopen("kept")
    for _ in range(2):
        totals = team.allreduce(world.rank), everyone.allreduce(1)
        if world.rank == 0:
            print(f"step {state['step']} gives {totals[0]} and {totals[1]}", flush=True)
        state["step"] += 1
        if state["step"] == 2:
            team = split()
    world.save(state)


with gridcast.join() as world:
    state = {"step": numpy.array(0)}
    first = None if world.rejoined else split()
    kept = None if world.rejoined else world.duplicate("kept")
    world.survive(state, lambda: None, work)
