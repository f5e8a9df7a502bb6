"""Exchanges and all-to-alls, on any number of ranks from 2."""
from typing import Any, Callable

import numpy

import gridcast


def failure(kind: Any, call: Callable[[], Any]) -> Any:
    try:
        call()
    except kind as raised:
        return raised.outcome
    raise AssertionError(f"expected {kind.__name__}")


with gridcast.join() as world:
    rank, peers = world.rank, numpy.arange(world.size)
    before = (rank - 1) % world.size
    ring = gridcast.Pattern("ring", [((rank + 1) % world.size, 2), (rank, 1)], [(rank, 1), (before, 2)])
    for dtype in numpy.float64, numpy.int16:
        outgoing, incoming = numpy.arange(3, dtype=dtype) + 10 * rank, numpy.zeros(3, dtype)
        world.exchange(ring, outgoing, incoming, wait=False).wait()
        assert list(incoming) == [2 + 10 * rank, 10 * before, 1 + 10 * before]

    def exchange_by(pattern: Any) -> Callable[[], Any]:
        return lambda: world.exchange(pattern, outgoing, incoming)

    to_itself = [(rank, 3)]
    odd = gridcast.Pattern("", to_itself, [(0, 3)] if rank == 1 else to_itself)
    assert failure(gridcast.Mismatch, exchange_by(odd)).culprits == [0, 1] and not incoming.any()
    once: Any = iter(to_itself)
    for wrong, word in [(to_itself, "gridcast.Pattern"), (ring._replace(sends=[(0, -3)]), "negative"),
                        (ring._replace(sends=once), "iterators"), (ring._replace(sends=to_itself), "new name")]:
        outcome = failure(gridcast.Refused, exchange_by(wrong if rank == 1 else ring))
        assert outcome.culprits == [1] and word in outcome.reason, outcome

    blocks, got = 100 * rank + peers, numpy.zeros_like(peers)
    world.alltoall(blocks, got)
    assert list(got) == list(100 * peers + rank)
    world.alltoallv(blocks[:rank], 1 * (peers < rank), got[:world.size - rank - 1], 1 * (peers > rank))
    assert list(got[:world.size - rank - 1]) == list(100 * peers[rank + 1:] + rank)
    print("passed")
