"""As programs/ended_lives.cpp, in Python. The last rank dies."""
import gc
import os
import signal
import sys
import time
import unittest

import numpy

import gridcast

raises = unittest.TestCase().assertRaises


def request_in_a_cycle(world: gridcast.Communicator) -> None:
    gc.disable()
    state = {"step": numpy.array(0), "ghost": numpy.zeros(1)}

    def work() -> None:
        while state["step"] < 3:
            world.begin_timestep(state)
            if state["step"] == 1 and world.rank == 2 and not world.rejoined:
                os.kill(os.getpid(), signal.SIGKILL)
            cycle: list[object] = [coming := world.receive(state["ghost"], (world.rank - 1) % 3, wait=False)]
            cycle.append(cycle)
            world.send(1.0, (world.rank + 1) % 3)
            world.barrier()
            coming.wait()
            state["step"] += 1

    world.survive(state, lambda: None, work)


def dies_in_a_batch(world: gridcast.Communicator) -> None:
    try:
        with raises(gridcast.MembershipChanged), world.batch():
            world.barrier()
            if world.rank == 2:
                raise KeyboardInterrupt
            world.barrier()
    except KeyboardInterrupt:
        time.sleep(1)
        raise
    world.barrier()


with gridcast.join() as joined:
    globals()[sys.argv[1]](joined)
print("passed.", flush=True)
