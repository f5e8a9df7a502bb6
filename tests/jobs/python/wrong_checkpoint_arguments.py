"""Rank 1 gives each of the checkpoints' calls an argument that it does not take."""
import numpy

import gridcast

world = gridcast.join()
state = {"step": numpy.array(0)}
world.save(state)
print("saved", flush=True)
wrong = {"timeout": 1} if world.rank == 1 else {}
for call, arguments in (world.restore, [state]), (world.save, [state]), (world.start_over, [state]), (world.flush, []):
    try:
        call(*arguments, **wrong)
    except gridcast.Refused as failure:
        print("refused for", failure.outcome.culprits, flush=True)
world.barrier()
