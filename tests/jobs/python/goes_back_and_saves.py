"""Goes back to halve its timestep, and saves that at once. Rank 1 dies just before.

The attempt that went badly either `changes` the state, or worked on a `copy`.
"""
import signal
import sys
import time
from pathlib import Path

import numpy

import gridcast

world = gridcast.join()
state = {"timestep": numpy.array(8), "heat": numpy.array(1)}
if world.rejoined:
    Path("replaced").touch()


def await_files(pattern: str, count: int) -> None:
    while len(list(Path().glob(pattern))) < count:
        time.sleep(0.02)


def go_on() -> None:
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    while True:
        world.save(state)
        timesteps = numpy.empty(world.size, int)
        world.allgather(state["timestep"].reshape(1), timesteps)
        if timesteps.min() < 8:
            print("ends with timesteps", *timesteps, flush=True)
            return
        if sys.argv[1] == "changes":
            state["heat"] += 1
        if not Path("replaced").exists():
            Path(f"ready-{world.rank}").touch()
            await_files("ready-*", world.size)
            if world.rank == 1:
                signal.raise_signal(signal.SIGKILL)
            await_files("replaced", 1)
        world.restore(state)
        state["timestep"] //= 2


while True:
    try:
        go_on()
        break
    except gridcast.RestoreNeeded:
        pass
