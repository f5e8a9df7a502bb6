"""Every collective from Python."""
import sys
import time
from collections.abc import Callable

import numpy

import gridcast

block, calls, rounds = map(int, sys.argv[1:])
with gridcast.join() as world:
    whole, last = block * world.size, world.size - 1
    places = numpy.arange(max(whole, 4 * block))
    source = (world.rank + 1.0) * (1 + places % 5)
    output = numpy.zeros_like(source)
    weights = 1.0 + places % 7
    in_block, in_whole, in_sides = source[:block], source[:whole], source[:4 * block]
    out_block, out_whole, out_sides = output[:block], output[:whole], output[:4 * block]
    shared = in_whole if world.rank == last else out_whole
    collectives: dict[str, Callable[[], object]] = {
        "barrier": world.barrier,
        "broadcast": lambda: world.broadcast(shared, last),
        "scatter": lambda: world.scatter(in_whole, out_block, last),
        "gather": lambda: world.gather(in_block, out_whole, 0),
        "allgather": lambda: world.allgather(in_block, out_whole),
        "reduce": lambda: world.reduce(in_whole, out_whole, "sum", 0),
        "allreduce": lambda: world.allreduce(in_whole, out_whole, "sum"),
        "reduce_scatter": lambda: world.reduce_scatter(in_whole, out_block, "sum"),
        "alltoall": lambda: world.alltoall(in_whole, out_whole),
        "halo": lambda: world.halo(in_sides, out_sides),
    }
    for name, call in collectives.items():
        output[:] = 0
        for number in range(rounds):
            world.barrier()
            start = time.perf_counter()
            for _ in range(calls):
                call()
            took = time.perf_counter() - start
            print(f"{name} {number} {world.rank} {took:g} {(output * weights).sum():.0f}\n", end="", flush=True)
