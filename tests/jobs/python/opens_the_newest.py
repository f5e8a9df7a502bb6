"""usage: opens_the_newest.py FOLDER... Each rank reads the newest checkpoint of the folder at its place in the list.

With no folder, it makes those two instead: `early` is a copy of `late` from one step before."""
import shutil
import sys

import numpy

import gridcast

with gridcast.join() as world:
    if sys.argv[1:]:
        step = gridcast.StoredCheckpoint(sys.argv[1 + world.rank])[world.rank]["step"]
        print(f"the steps add up to {world.allreduce(int(step))}.", flush=True)
        sys.exit()
    for number in 1, 2:
        world.save({"step": numpy.array(number)})
        world.flush()
        if number == 1 and world.rank == 0:
            shutil.copytree("late", "early")
        world.barrier()
