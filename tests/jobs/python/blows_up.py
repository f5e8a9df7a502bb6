"""blows_up.py FOLDER...: saves NaNs over the checkpoint of the ocean in those folders, as an unstable model would."""
import sys

import numpy

import gridcast

with gridcast.join() as world:
    state = gridcast.StoredCheckpoint(sys.argv[1:])[world.rank]
    world.restore(state)
    state["cells"].view("f8")[:] = numpy.nan
    world.save(state)
    world.finish()
