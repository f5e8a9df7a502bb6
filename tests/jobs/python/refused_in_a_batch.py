"""Makes each call that no batch may hold, inside the batch of another communicator."""
import contextlib
from collections.abc import Callable

import numpy

import gridcast


def expect_refusal(outer: gridcast.Communicator, call: Callable[[], object], reaches_world: bool = False) -> None:
    numbers = [it.next_sequence + (it is outer) + (reaches_world and it is world) for it in (world, rows)]
    try:
        with outer.batch(), contextlib.suppress(gridcast.Refused):
            call()
    except gridcast.Refused:
        assert [world.next_sequence, rows.next_sequence] == numbers
    else:
        raise AssertionError("the batch has succeeded")


with gridcast.join() as world:
    state = {"step": numpy.array(0)}
    rows = world.split_rows()
    expect_refusal(world, lambda: rows.duplicate("again"))
    expect_refusal(world, lambda: rows.split("halves", world.rank % 2))
    expect_refusal(rows, world.split_columns)
    # Ranks outside the batch may be waiting in this one, so it takes its number on the world too.
    expect_refusal(rows, lambda: world.begin_timestep(state), reaches_world=True)
    expect_refusal(rows, lambda: world.save(state))
    expect_refusal(rows, lambda: world.save(state, wait=False).wait())
    expect_refusal(rows, world.flush)
    assert rows.duplicate("again").size == rows.size
    assert world.begin_timestep(state).saved
    print("passed")
