"""As programs/timesteps.cpp, in Python. It also makes wrong calls, which must be refused."""
import contextlib
import os
import time
from collections.abc import Callable

import numpy

import gridcast

world = gridcast.join()
step, value, total = numpy.array(0), numpy.array(world.rank), numpy.array(0)
state = {"step": step, "value": value}


def say(word: str, number: object) -> None:
    if world.rank == 0:
        print(f"{word} {number}.", flush=True)


def is_refused(call: Callable[[], object]) -> bool:
    try:
        call()
    except gridcast.Refused:
        return True
    return False


def begin_timestep() -> None:
    declares = step % 2 == 0 or (step < 11 and os.path.exists("declare"))
    try:
        outcome = world.begin_timestep(state, replayable=True) if declares else world.begin_timestep(state)
    except (gridcast.Failure, gridcast.Stopped) as failure:
        outcome = failure.outcome
        raise
    finally:
        if outcome.saved:
            say("saved", step)


def refuses_wrong_calls() -> bool:
    if not is_refused(world.finish):
        return False
    request = world.barrier(wait=False)
    minds_the_request = is_refused(lambda: world.begin_timestep(state))
    request.wait()
    return (minds_the_request and is_refused(lambda: world.begin_timestep(state, "no" if world.rank == 1 else False))
            and is_refused(lambda: world.begin_timestep(state, replay=True)))


def work() -> None:
    say("from", step)
    while step < 12:
        if step == 6:
            say("holds", step)
        while step == 6 and os.path.exists("hold"):
            time.sleep(0.005)
        begin_timestep()
        if step == 2 and refuses_wrong_calls():
            say("refused", step)
        world.allreduce(value, total)
        value[...] = (3 * value + total + step) % 100003
        step[...] += 1
    say("result", value)


with world, contextlib.suppress(gridcast.Moved):
    world.survive(state, lambda: None, work)
