"""As programs/goes_back.cpp, in Python."""
import os
import signal
import sys
import time

import gridcast
import numpy

world = gridcast.join()
dies = world.rank == int(sys.argv[1]) and not world.rejoined
has_one_place = len(sys.argv) > 2
model = numpy.array([0.0, 1.0, 0.0])
STEP, TIMESTEP, HEIGHT = range(3)
total = numpy.zeros(1)


def is_stable() -> bool:
    global total
    while model[STEP] < 10:
        model[STEP] += 1
        model[HEIGHT] += model[TIMESTEP]
        total = model[HEIGHT:].copy()
        world.allreduce(total, total)
        if total[0] >= 9 * world.size:
            return False
    return True


while True:
    try:
        try:
            world.restore({"model": model})
            if has_one_place:
                model[TIMESTEP] /= 2
        except gridcast.NoCheckpoint:
            world.start_over({"model": model})
        if is_stable():
            break
        print("unstable", flush=True)
        while has_one_place and not os.path.exists("go"):
            time.sleep(0.01)
        if dies:
            os.kill(os.getpid(), signal.SIGKILL)
        if has_one_place:
            continue
        world.restore({"model": model})
        model[TIMESTEP] /= 2
        if is_stable():
            break
    except gridcast.RestoreNeeded:
        print(f"rank {world.rank} is sent back from step {model[STEP]:g}", flush=True)
print(f"timestep {model[TIMESTEP]:g}, sum {total[0]:g}")
