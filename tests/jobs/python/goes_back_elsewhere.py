"""usage: goes_back_elsewhere.py VICTIM HOW. As goes_back.py, but HOW may give all restores one call stack.

`founders-save`: only a rank that has rejoined begins with a restore. `worker`: one thread makes all restores.
`flag`: there is only one place, and a local variable says why the program has come there.
`saves`: likewise, but the program has reset its own state, so that the restore changes nothing, and then it saves.
`mixes`: likewise, but every rank also changes the very part that the survivors halve."""
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import gridcast
import numpy

victim, how = int(sys.argv[1]), sys.argv[2]
world = gridcast.join()
step, timestep, height, total = numpy.zeros(1), numpy.ones(2), numpy.zeros(1), numpy.zeros(1)
state = {"step": step, "timestep": timestep, "height": height}
worker = ThreadPoolExecutor(1)


def restore() -> None:
    if how == "worker":
        worker.submit(world.restore, state).result()
    else:
        world.restore(state)


def is_stable() -> bool:
    while step[0] < 10:
        step[0] += 1
        height[0] += timestep[0]
        world.allreduce(height, total)
        if total[0] >= 9 * world.size:
            print("unstable", flush=True)
            while not os.path.exists("go"):
                time.sleep(0.01)
            if world.rank == victim and not world.rejoined:
                os.kill(os.getpid(), signal.SIGKILL)
            if how in ("saves", "mixes"):
                step[0] = height[0] = 0
            return False
    return True


def run() -> None:
    was_unstable = False
    while True:
        try:
            if how == "founders-save" and tries == 0 and not world.rejoined:
                world.save(state)
            else:
                restore()
        except gridcast.NoCheckpoint:
            world.start_over(state)
        if was_unstable:
            timestep[0] /= 2
        if how in ("saves", "mixes"):
            timestep[1] += how == "mixes"
            world.save(state)
        while (was_unstable := not is_stable()) and how not in ("flag", "saves", "mixes"):
            restore()
            timestep[0] /= 2
        if not was_unstable:
            return


tries = 0
while True:
    try:
        run()
        break
    except gridcast.RestoreNeeded:
        tries += 1
print(f"timestep {timestep[0]:g}, sum {total[0]:g}")
