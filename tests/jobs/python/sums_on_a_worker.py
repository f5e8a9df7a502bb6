"""A worker sums into a shared result that it opens and drops in each step. Rank 1 dies once."""
import gc
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy

import gridcast

gc.disable()  # So that no cycle goes by luck.
state = {"step": numpy.array(0), "heat": numpy.ones(1)}


def take_step() -> None:
    total = world.shared_result("total", 1)
    if state["step"] == 2 and world.rank == 1 and not world.rejoined:
        signal.raise_signal(signal.SIGKILL)
    world.allreduce(state["heat"], total)
    state["heat"] += total


def work() -> None:
    while state["step"] < 4:
        future = worker.submit(take_step)
        future.result()
        state["step"] += 1
        world.save(state, wait=False).wait()
    print("the heat is", state["heat"][0], flush=True)


with gridcast.join() as world, ThreadPoolExecutor(1) as worker:
    world.survive(state, lambda: None, work)
