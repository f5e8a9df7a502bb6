"""usage: generates_its_physics.py GAIN GAIN GAIN. Prints the sum of a module's gain at each of three steps.

Rank 1 dies in the last, and the job goes back to the first.
"""
import contextlib
import importlib.util
import signal
import sys
import time
from pathlib import Path

import numpy

import gridcast


def take(step: int) -> None:
    """Rank 0 writes the module for each step, and all load it. A newcomer is the first to call."""
    if world.rank == 0:
        Path("physics.py").write_text(f"GAIN = {sys.argv[step + 1]}\n")
    world.barrier()
    while Path("died").exists() and world.rank != 1 and not Path("called").exists():
        time.sleep(0.01)
    spec = importlib.util.spec_from_file_location("physics", "physics.py")
    physics = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(physics)
    request = world.barrier(wait=False)
    if world.rejoined:
        Path("called").touch()
    request.wait()
    print(f"the sum is {world.allreduce(physics.GAIN)}.", flush=True)


sys.dont_write_bytecode = True
state = {"step": numpy.array(0)}
with gridcast.join() as world:
    while state["step"] < 3:
        with contextlib.suppress(gridcast.RestoreNeeded):
            try:
                world.restore(state)
            except gridcast.NoCheckpoint:
                world.start_over(state)
            while state["step"] < 3:
                if state["step"] == 2 and world.rank == 1 and not world.rejoined:
                    Path("died").touch()
                    signal.raise_signal(signal.SIGKILL)
                take(int(state["step"]))
                state["step"] += 1
    print("finished", flush=True)
