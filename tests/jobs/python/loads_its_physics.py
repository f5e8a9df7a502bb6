"""usage: loads_its_physics.py CASE GAIN. The job rewrites physics.py with that gain, where it had 1."""
import contextlib
import importlib
import signal
import sys
import time
from pathlib import Path
from types import ModuleType
from typing import Callable

import numpy

import gridcast


def edit() -> None:
    Path("physics.py").write_text(f"GAIN = {sys.argv[2]}\n")


def wait_for(*files: str) -> None:
    while not all(Path(file).exists() for file in files):
        time.sleep(0.01)


def by_import() -> ModuleType:
    return importlib.import_module("physics")


def all_reload(step: int) -> None:
    physics = by_import()
    if step == 1:
        if world.rank == 0:
            edit()
        world.barrier()
        importlib.reload(physics)
    if step == 3 and world.rank == 1 and not Path("died").exists():
        Path("died").touch()
        signal.raise_signal(signal.SIGKILL)
    print(f"the sum is {world.allreduce(physics.GAIN)}", flush=True)


def survivors_compute(step: int) -> None:
    """They import first, and make no call until the newcomer has begun one."""
    if step == 2 and not Path("died").exists():
        world.barrier()
        by_import()
        Path(f"imported-{world.rank}").touch()
        if world.rank == 1:
            wait_for("imported-0", "imported-2")
            edit()
            Path("died").touch()
            signal.raise_signal(signal.SIGKILL)
        wait_for("called")


def take_steps(take: Callable[[int], None]) -> None:
    state = {"step": numpy.array(0)}
    if Path("died").exists():
        by_import()
        with contextlib.suppress(gridcast.RestoreNeeded):
            request = world.barrier(wait=False)
            Path("called").touch()
            request.wait()
    while state["step"] < 5:
        with contextlib.suppress(gridcast.RestoreNeeded):
            try:
                world.restore(state)
            except gridcast.NoCheckpoint:
                world.start_over(state)
            while state["step"] < 5:
                take(int(state["step"]))
                state["step"] += 1
                world.save(state)
    print("finished", flush=True)


sys.dont_write_bytecode = True
sys.path.insert(0, ".")
with gridcast.join() as world:
    take_steps({"all reload": all_reload, "survivors compute": survivors_compute}[sys.argv[1]])
