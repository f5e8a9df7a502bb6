"""usage: reloads_its_physics.py CASE. Four ranks have physics.py, whose gain rank 0 changes from 1 to 7."""
import importlib
import sys
import time
from pathlib import Path

import numpy

import gridcast

case = sys.argv[1]
sys.dont_write_bytecode = True
sys.path.insert(0, ".")
with gridcast.join() as world:
    team = world.split("teams", world.rank % 2)
    if world.rank == 0 or case != "alone":
        physics = importlib.import_module("physics")
    world.allreduce(0.0)
    if world.rank == 0:
        Path("physics.py").write_text("GAIN = 7\n")
    world.barrier()

    if world.rank == 0 and case in ("one", "one before a batch", "in turn", "alone"):
        importlib.reload(physics)
    world.barrier()
    world.broadcast(0.0, 0)

    if case == "one":
        print(f"the sum is {world.allreduce(float(physics.GAIN))}", flush=True)
    elif case == "one before a batch":
        with world.batch():
            total = world.allreduce(physics.GAIN)
        print(f"the sum is {total}", flush=True)
    elif case == "in turn":
        assert world.allreduce(importlib.reload(physics).GAIN) == 28
    elif case == "teams":
        for turn in range(2):
            if world.rank % 2 == turn:
                assert team.allreduce(physics.GAIN) == 2
                assert team.allreduce(importlib.reload(physics).GAIN) == 14
            world.barrier()
        assert world.allreduce(physics.GAIN) == 28
    elif case == "request":
        while world.rank != 0 and not Path("called").exists():
            time.sleep(0.01)
        old, new = numpy.zeros(1), numpy.zeros(1)
        first = world.allreduce(numpy.full(1, physics.GAIN, float), old, wait=False)
        second = world.allreduce(numpy.full(1, importlib.reload(physics).GAIN, float), new, wait=False)
        Path("called").touch()
        first.wait()
        second.wait()
        assert (old[0], new[0]) == (4, 28)
    else:
        if world.rank == 0 and case == "asks":
            for finder in sys.meta_path:
                finder.find_spec("physics", None)
        assert world.allreduce(1) == 4
