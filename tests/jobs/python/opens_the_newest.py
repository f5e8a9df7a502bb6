"""usage: opens_the_newest.py FOLDER... Each rank reads the newest checkpoint of the folder at its place in the list.

A rank with `overtaken` there reads `early` once that has become `late`. With `replaced` only its next process does.
With no folder, this makes those two instead: `early` is a copy of `late` from one step before."""
import contextlib
import os
import shutil
import signal
import sys
import time

import numpy

import gridcast


def save_twice() -> None:
    for number in 1, 2:
        world.save({"step": numpy.array(number)})
        world.flush()
        if number == 1 and world.rank == 0:
            shutil.copytree("late", "early")
        world.barrier()


def newest_step(folder: str) -> int:
    return int(gridcast.StoredCheckpoint(folder if os.path.isdir(folder) else "early")[world.rank % 2]["step"])


def sum_the_steps(own: str) -> None:
    if not world.rejoined:
        if own != "overtaken":
            step = newest_step(own)
        world.barrier()
    if own in ("overtaken", "replaced") and not world.rejoined:
        shutil.rmtree("early")
        os.rename("late", "early")
        if own == "replaced":
            signal.raise_signal(signal.SIGKILL)
    if own in ("overtaken", "replaced"):
        step = newest_step(own)
    while "replaced" in sys.argv and not world.rejoined:
        with contextlib.suppress(gridcast.MembershipChanged):
            world.barrier()
        time.sleep(0.05)
    print(f"the steps add up to {world.allreduce(step)}.", flush=True)


with gridcast.join() as world:
    sum_the_steps(sys.argv[1 + world.rank]) if sys.argv[1:] else save_twice()
