"""The `model` of programs/shares_buffers.cpp, in Python."""
import contextlib
import signal
from pathlib import Path
from typing import Any, Callable

import gridcast
import numpy

LONG = 300_001
world = gridcast.join()
state = {"step": numpy.zeros(1, int), "value": numpy.zeros(1, int)}
mine = world.allocate(LONG, int)
forcing = world.shared_result("forcing", LONG, int)
total = world.shared_result("total", LONG, int)
blocks = world.shared_result("all", (world.size, 1), int)
assert mine.flags.writeable and not mine.any() and world.allocate((0, 3)).shape == (0, 3)


def check(call: Callable[[], Any], result: Any, first: int, stride: int) -> None:
    try:
        call()
    except gridcast.Failure:
        assert not result.any()
        raise
    assert (result.ravel() == first + stride * numpy.arange(result.size)).all()


def timestep(step: int) -> None:
    mine[:] = step + world.rank + numpy.arange(LONG)
    check(lambda: world.broadcast_shared(mine if world.rank == 0 else None, forcing, 0), forcing, step, 1)
    if step == 4 and world.rank == 3 and not Path("died").exists():
        Path("died").touch()
        signal.raise_signal(signal.SIGKILL)
    first = world.size * step + sum(range(world.size))
    check(lambda: world.allreduce(mine, total, wait=False).wait(), total, first, world.size)
    check(lambda: world.allgather(mine[:1], blocks), blocks, step, 1)
    state["value"] += forcing[1] + total[1] + blocks[1]


def is_refused(call: Callable[[], Any]) -> bool:
    try:
        call()
    except gridcast.Refused:
        return True
    return False


def work() -> None:
    print(f"rank {world.rank} from {state['step'][0]}.", flush=True)
    while state["step"] < 6:
        world.begin_timestep(state, replayable=True)
        timestep(int(state["step"][0]))
        state["step"] += 1
    world.save(state)
    assert is_refused(lambda: world.broadcast_shared(total, mine, 0))
    assert is_refused(lambda: world.allreduce(mine[1:], total[1:]))
    assert is_refused(lambda: world.receive(total, 0))
    print(f"rank {world.rank} result {state['value'][0]}.", flush=True)


with contextlib.suppress(ValueError):
    total.flags.writeable = True
assert not total.flags.writeable
with contextlib.suppress(gridcast.Moved):
    world.survive(state, lambda: None, work)
