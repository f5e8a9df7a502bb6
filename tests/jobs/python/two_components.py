"""usage: two_components.py STORY FAULT. On 2x3, only rank 0 skips a sum that is made inside a batch of the ocean.

FAULT is a `death` of rank 5, an `exception` on rank 0, or `none`.
"""
import contextlib
import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

import gridcast
import numpy


def wait_for(*marks: str) -> None:
    while not all(Path(mark).exists() for mark in marks):
        time.sleep(0.01)


def tell(what: str, call: Callable[[], object]) -> None:
    try:
        result = call()
        print(f"{what} gave {result if isinstance(result, float) else 'a success'}", flush=True)
    except gridcast.Failure as failure:
        print(f"{what} gave {type(failure).__name__}: {failure}", flush=True)


def timestep(summed_over: gridcast.Communicator) -> None:
    ring = gridcast.Pattern("ring", [((world.rank + 1) % 6, 1)], [((world.rank - 1) % 6, 1)])
    ocean.exchange(ring, numpy.ones(1), numpy.zeros(1))  # A pattern's first use waits for all ranks.
    with contextlib.suppress(gridcast.Failure, ArithmeticError), ocean.batch():
        if fault == "death" and world.rank == 5:
            wait_for("passed-1", "passed-2")
            os.kill(os.getpid(), signal.SIGKILL)
        ocean.exchange(ring, numpy.ones(1), numpy.zeros(1))
        if fault == "exception" and world.rank == 0:
            wait_for(*(f"passed-{rank}" for rank in range(1, 6)))
            raise ArithmeticError
        Path(f"passed-{world.rank}").touch()
        if story == "sums_late":
            wait_for("counts-0")
            time.sleep(1)
        tell("the heat", lambda: summed_over.allreduce(1000.0))


def count_cells(in_batch_of: gridcast.Communicator) -> None:
    with contextlib.suppress(gridcast.MembershipChanged), in_batch_of.batch():
        if world.rank < 3:
            Path(f"counts-{world.rank}").touch()
            tell("the count", lambda: row.allreduce(1.0))


def counts_in_the_ocean() -> None:
    timestep(row)
    count_cells(ocean)


def counts_in_the_world() -> None:
    timestep(row)
    if fault == "death":  # The world has its own `membership_changed` to give.
        with contextlib.suppress(gridcast.MembershipChanged), world.batch():
            row.allreduce(1000.0)
    count_cells(world)


def sums_late() -> None:
    counts_in_the_ocean()


def saves() -> None:
    timestep(world)
    tell("the save", lambda: world.save(state))


def goes_back() -> None:
    timestep(world)
    tell("the restore", lambda: world.restore(state))


def counts_after_a_death() -> None:
    timestep(row)
    world.barrier()
    if world.rank == 5:
        os.kill(os.getpid(), signal.SIGKILL)
    with contextlib.suppress(gridcast.RestoreNeeded):
        world.barrier()
    if world.rank < 3:
        tell("the count", lambda: row.allreduce(1.0))
    signal.pause()


story, fault = sys.argv[1:]
world = gridcast.join()
if world.rejoined:
    signal.pause()
state = {"step": numpy.array(0)}
if "GRIDCAST_CHECKPOINTS" in os.environ:
    with contextlib.suppress(gridcast.NoCheckpoint):
        world.restore(state)
    world.start_over(state)
ocean = world.duplicate("ocean")
row = ocean.split_rows()
globals()[story]()
