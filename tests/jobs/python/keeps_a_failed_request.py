"""Broadcasts padded records by a request, which it keeps. Rank 1 dies once while that is open."""
import signal

import numpy

import gridcast

records = numpy.zeros(5, numpy.dtype([("kind", "i1"), ("depth", "f8")], align=True))
requests = []

with gridcast.join() as world:
    def work() -> None:
        records["depth"] = 7 * (world.rank == 0)
        if world.rank == 1 and not world.rejoined:
            signal.raise_signal(signal.SIGKILL)
        requests.append(world.broadcast(records, 0, wait=False))
        world.barrier()
        requests[-1].wait()
        print("the depth is", records["depth"][-1], flush=True)

    world.survive({"step": numpy.array(0)}, lambda: None, work)
