"""usage: skips_in_two_components.py row|column [BATCH...]. On 2x3, rank 0 raises an exception in each BATCH.

It prints what a count of its row or column then gives.
"""
import contextlib
import sys

import gridcast

world = gridcast.join()
ocean = world.duplicate("ocean")
lines = {"row": world.split_rows(), "column": world.split_columns()}


def play(name: str, outer: gridcast.Communicator, inner: gridcast.Communicator, value: int) -> None:
    with contextlib.suppress(gridcast.Failure, ArithmeticError), outer.batch():
        if world.rank == 0 and name in sys.argv:
            raise ArithmeticError
        print(f"the {name} is {inner.allreduce(value)}.", flush=True)


play("wind", world, world, 1)
world.barrier()
play("salt", ocean, world, 1)
ocean.barrier()
play("heat", world, lines["row"], 1000)
play("count", world, lines[sys.argv[1]], 1)
