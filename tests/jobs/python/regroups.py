"""usage: regroups.py STORY STEP. Sums within teams, saves at step 1, and splits anew at step 2.

Rank 1 is killed before STEP, and with it rank 0 of the same node.
"""
import os
import signal
import sys

import gridcast
import numpy


def part(parent: gridcast.Communicator, name: str, colour: int) -> gridcast.Communicator | None:
    found: gridcast.Communicator | None = (step < 2 and parent.reopen(name)) or parent.split(name, colour)
    return found


def under_a_new_parent() -> None:
    if step == 2:
        held.clear()
    ocean = (step < 2 and world.reopen("ocean")) or world.duplicate("ocean")
    held[:] = [part(ocean, "team", world.rank // 2 if step < 2 else world.rank % 2), ocean]


def with_idle_ranks() -> None:
    held[:] = [part(world, "team", 0 if world.rank < 4 else -1 if step < 2 else 1)]


def only_the_victims() -> None:
    held[:] = [part(world, "team", 9 if step == 2 and world.rank == 1 else world.rank // 2)]


def discards_two() -> None:
    if step == 2:
        return
    found = {name: world.reopen(name) for name in ("team", "crew")}
    parts = [it or world.split(name, int(world.rank == 5)) for name, it in found.items()]
    held[:] = [None] if world.rank == 5 else parts


def idles_in_the_second() -> None:
    if step == 2:
        held[0] = world.split("team", world.rank % 2)
        return
    team, crew = world.reopen("team"), world.reopen("crew")
    held[:] = [team or world.split("team", world.rank // 2), crew or world.split("crew", -1 if world.rank == 5 else 0)]


def within_one_node() -> None:
    node = world.reopen("node") or world.split("node", world.rank // 2)
    held[:] = [part(node, "team", 0 if step < 2 else world.rank), node]


def run() -> None:
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    globals()[sys.argv[1]]()
    while step < 4:
        if step == int(sys.argv[2]) and world.rank == 1 and not world.rejoined:
            os.kill(os.getpid(), signal.SIGKILL)
        if held[0]:
            state["total"] += held[0].allreduce(10 ** world.rank)
        world.barrier()
        step[...] += 1
        if step == 1:
            world.save(state)
        if step == 2:
            globals()[sys.argv[1]]()
    world.save(state)


world = gridcast.join()
step = numpy.array(0)
state = {"step": step, "total": numpy.array(0)}
held: list[gridcast.Communicator | None] = []
while True:
    try:
        run()
        break
    except gridcast.RestoreNeeded:
        pass
    except gridcast.Moved:
        sys.exit()
print(f"rank {world.rank} has {state['total']}.")
