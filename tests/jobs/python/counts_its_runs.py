"""Each job goes on from the count that the one before has left on disk."""

import contextlib

import numpy

import gridcast

with gridcast.join() as world:
    runs = numpy.array(0)
    with contextlib.suppress(gridcast.NoCheckpoint):
        world.restore({"runs": runs})
    runs += 1
    print("run", runs)
    world.save({"runs": runs})
    world.flush()
