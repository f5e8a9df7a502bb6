"""goes_back_past_a_request.py waits|hurries: goes back to halve its timestep, just as rank 1 dies.

It has started a save by then, and `waits` for that first, or leaves the waiting to restore().
"""
import signal
import sys

import numpy

import gridcast

state = {"step": numpy.array(0)}


def go_on(world: gridcast.Communicator) -> None:
    try:
        world.restore(state)
    except gridcast.NoCheckpoint:
        world.start_over(state)
    timestep = 1.0
    while (total := world.allreduce(timestep)) > 3:
        if world.rank == 1 and not world.rejoined:
            signal.raise_signal(signal.SIGKILL)
        saving = world.save(state, wait=False)
        if sys.argv[1] == "waits":
            saving.wait()
        world.restore(state)
        timestep /= 2
    print(f"timestep {timestep}, sum {total}")


with gridcast.join() as joined:
    while True:
        try:
            go_on(joined)
            break
        except gridcast.RestoreNeeded:
            pass
