"""Each started save is waited for just before the next. Rank 1 dies instead of starting one."""
import os
import signal

import numpy

import gridcast

world = gridcast.join()
step = numpy.array(0)
state = {"step": step}
saves = []
while True:
    try:
        try:
            world.restore(state)
        except gridcast.NoCheckpoint:
            world.start_over(state)
        while step < 10:
            world.allreduce(1.0)
            step += 1
            if saves:
                saves.pop().wait()
            if step == 5 and world.rank == 1 and not world.rejoined:
                os.kill(os.getpid(), signal.SIGKILL)
            saves.append(world.save(state, wait=False))
        saves.pop().wait()
        break
    except gridcast.RestoreNeeded:
        print("must restore", flush=True)
    except gridcast.Mismatch as failure:
        print(failure)
        gridcast.abort()
