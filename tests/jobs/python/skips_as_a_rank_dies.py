"""usage: skips_as_a_rank_dies.py STEP... On 2x3, a STEP is a rank that dies, `barrier`, or a batch.

A batch reads OUTER:INNER,...:SKIPPERS, and has a sum on each INNER. Its skippers raise an exception before the first.
"""
import contextlib
import signal
import sys

import gridcast

world = gridcast.join()
groups = {"world": world, "ocean": world.duplicate("ocean"), "watch": world.duplicate("watch"),
          "row": world.split_rows(), "column": world.split_columns()}
for place, step in enumerate(sys.argv[1:]):
    if step.isdigit():
        groups["watch"].barrier()
        if world.rank == int(step):
            signal.raise_signal(signal.SIGKILL)
        with contextlib.suppress(gridcast.MembershipChanged):
            groups["watch"].barrier()
        continue
    if step == "barrier":
        with contextlib.suppress(gridcast.MembershipChanged):
            world.barrier()
        continue
    outer, inners, skippers = step.split(":")
    with contextlib.suppress(gridcast.Failure, ArithmeticError), groups[outer].batch():
        if str(world.rank) in skippers:
            raise ArithmeticError
        for inner in inners.split(","):
            print(f"sum {place} is {groups[inner].allreduce(10 ** place)}.", flush=True)
    print(f"has passed {step}", flush=True)
print("finished", flush=True)
