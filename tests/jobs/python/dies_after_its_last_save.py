"""Rank 1 is killed after the last save. Its next process is slow to start, as a model's is.
With an argument, ranks write their results inside the loop, and then finish."""
import os
import signal
import sys
import time
from pathlib import Path

import numpy

import gridcast

if Path("has-died").exists():
    time.sleep(5)
world = gridcast.join()
state = {"step": numpy.array(0)}


def compute() -> None:
    while state["step"] < 3:
        state["step"] += 1
        world.save(state)


def write() -> None:
    if world.rank == 1 and not world.rejoined:
        while len(list(Path().glob("result-*"))) < world.size - 1:
            time.sleep(0.05)
        Path("has-died").touch()
        print("is killed", flush=True)
        os.kill(os.getpid(), signal.SIGKILL)
    Path(f"result-{world.rank}").write_text(str(state["step"]))


def work() -> None:
    compute()
    write()


if sys.argv[1:]:
    world.survive(state, lambda: None, work)
    sys.exit()
while True:
    try:
        try:
            world.restore(state)
        except gridcast.NoCheckpoint:
            world.start_over(state)
        compute()
        break
    except gridcast.RestoreNeeded:
        pass
write()
