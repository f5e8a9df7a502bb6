"""usage: is_replaced.py CASE. physics.py has gain 1, and is given gain 7. Then a rank dies, and a newcomer loads it."""
import contextlib
import importlib
import importlib.util
import os
import signal
import sys
from pathlib import Path

import numpy

import gridcast


def gain() -> int:
    return int(importlib.import_module("physics").GAIN)


def edit() -> None:
    Path("physics.py").write_text("GAIN = 7\n")


def die_once(rank: int, occasion: str = "died") -> None:
    if world.rank == rank and not Path(occasion).exists():
        Path(occasion).touch()
        signal.raise_signal(signal.SIGKILL)


def take_step() -> None:
    step = int(state["step"])
    if step in (0, 4):
        print(f"step {step}: the sum is {world.allreduce(gain())}.", flush=True)
    if step == 1 and world.rank == 0:
        edit()
        if case.startswith("rank 0 reloads"):
            importlib.reload(sys.modules["physics"])
        if case == "asks":
            importlib.util.find_spec("physics")
    if step == 2:
        die_once(0 if case == "rank 0 reloads and dies" else 1)
    if step == 3 and case == "two deaths":
        die_once(1, "died again")


def take_steps() -> None:
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    if case == "upgrade":
        die_once(1, "died after the upgrade")
        print(f"the upgraded sum is {world.allreduce(gain())}.", flush=True)
    if case == "asks" and world.rejoined:
        Path("physics.py").write_text("GAIN = 1\n")
        importlib.util.find_spec("physics")
        edit()
    while state["step"] < 5:
        take_step()
        state["step"] += 1
        if case == "requests":
            world.save(state, wait=False).wait()
        else:
            world.save(state)
    world.flush()


case = sys.argv[1]
sys.dont_write_bytecode = True
sys.path.insert(0, ".")
if case == "before join" and os.environ["GRIDCAST_RANK"] == "1":
    gain()
state = {"step": numpy.array(0)}
with gridcast.join() as world:
    while True:
        with contextlib.suppress(gridcast.RestoreNeeded):
            take_steps()
            break
    print("finished", flush=True)
