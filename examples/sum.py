# PYTHONPATH=build/python gridcast run --grid 2x3 -- /usr/bin/python3 examples/sum.py
import numpy

import gridcast

with gridcast.join() as world:
    mine = numpy.full(1000, world.rank + 1.0)
    total = numpy.empty_like(mine)
    while True:
        try:
            outcome = world.allreduce(mine, total, "sum")
            break
        except gridcast.MembershipChanged as failure:  # Sum again over those that are left.
            print(failure)
    if world.rank == outcome.members[0]:
        print(f"{len(outcome.members)} ranks sum to {total[0]:g}")
