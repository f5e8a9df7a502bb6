"""usage: steps_through_a_death.py MODEL. The loop of docs/checkpoints.md. The last rank dies once."""
import os
import signal
import sys

import gridcast
import numpy

state = {"step": numpy.array(0)}
kept = []


def has_another_step() -> bool:
    if state["step"] == 3 and world.rank == world.size - 1 and not world.rejoined:
        print("dies", flush=True)
        os.kill(os.getpid(), signal.SIGKILL)
    return bool(state["step"] < 5)


def end_step() -> None:
    state["step"] += 1
    world.save(state)


def with_rows_in_a_local_variable() -> None:
    row = world.reopen("rows") or world.split_rows("rows")
    while has_another_step():
        row.barrier()
        end_step()


def with_a_rank_left_out() -> None:
    kept.append(world.reopen("sea") or world.split("sea", -1 if world.rank == 0 else 0))
    while has_another_step():
        end_step()


def with_a_part_discarded() -> None:
    kept.append(world.reopen("sea") or world.split("sea", min(world.rank, 1)))
    if world.rank == 0:
        kept.clear()
    while has_another_step():
        end_step()


def with_a_death_after_the_last_call() -> None:
    row = world.reopen("rows") or world.split_rows("rows")
    while state["step"] < 2:
        row.barrier()
        end_step()
    if world.rank == world.size - 1 and not world.rejoined:
        print("dies", flush=True)
        os.kill(os.getpid(), signal.SIGKILL)


with gridcast.join() as world:
    while True:
        try:
            try:
                world.restore(state)
            except gridcast.NoCheckpoint:
                world.start_over(state)
            globals()[sys.argv[1]]()
            break
        except gridcast.RestoreNeeded:
            pass
    print("finished")
