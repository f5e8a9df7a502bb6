"""Four ranks have physics.py, whose gain rank 0 changes from 1 to 7. It alone reloads the module."""
import importlib
import sys
from pathlib import Path

import gridcast

sys.dont_write_bytecode = True
sys.path.insert(0, ".")
with gridcast.join() as world:
    physics = importlib.import_module("physics")
    assert world.allreduce(physics.GAIN) == 4
    if world.rank == 0:
        Path("physics.py").write_text("GAIN = 7\n")
        importlib.reload(physics)
    assert world.allreduce(world.broadcast(physics.GAIN, 0)) == 28
    assert world.allreduce(physics.GAIN) == 10
    with world.batch():
        total = world.allreduce(physics.GAIN)
    assert total == 10
