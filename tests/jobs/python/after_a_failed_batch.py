"""usage: after_a_failed_batch.py STORY VICTIM. On 2x3, the victim dies in a batch that uses other communicators."""
import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import gridcast
import numpy


def die_after(*marks: str) -> None:
    if world.rank == int(sys.argv[2]):
        while not all(Path(mark).exists() for mark in marks):
            time.sleep(0.01)
        os.kill(os.getpid(), signal.SIGKILL)


def skips_a_sum() -> None:
    """Only rank 0 needs rank 5's value, so it alone skips the sum of heat."""
    ring = gridcast.Pattern("ring", [((world.rank + 1) % 6, 1)], [((world.rank - 1) % 6, 1)])
    with world.batch():  # A pattern's first use waits for all ranks.
        world.exchange(ring, numpy.ones(1), numpy.zeros(1))
    try:
        with world.batch():
            die_after("passed-1", "passed-2")
            world.exchange(ring, numpy.ones(1), numpy.zeros(1))
            Path(f"passed-{world.rank}").touch()
            row.allreduce(1000.0)
    except gridcast.MembershipChanged:
        print("the batch has failed", flush=True)


def starts_two_outside() -> None:
    skips_a_sum()
    if world.rank < 3:
        totals = numpy.zeros((2, 1))
        requests = [row.allreduce(numpy.full(1, 10.0**at), totals[at], wait=False) for at in range(2)]
        for request in requests:
            with contextlib.suppress(gridcast.Mismatch):
                request.wait()
            print(f"the row has {totals[0, 0]:g} cells", flush=True)


def sums_outside() -> None:
    skips_a_sum()
    if world.rank < 3:
        print(f"the row has {row.allreduce(1.0):g} cells", flush=True)


def starts_requests() -> None:
    """Row 0 is a ring of pairs. Each rank starts a sum with its left neighbour, and then one with its right."""
    pairs = [world.split(f"pair {left}", 0 if world.rank in (left, (left + 1) % 3) else -1) for left in range(3)]
    own = [pairs[world.rank - 1], pairs[world.rank]] if world.rank < 3 else []
    step = 0
    while step < 2:
        try:
            with world.batch():
                for request in [pair.allreduce(numpy.ones(1), numpy.zeros(1), wait=False) for pair in own]:
                    request.wait()
                Path(f"passed-{world.rank}").touch()
                die_after("passed-0", "passed-1", "passed-2")
            step += 1
        except gridcast.MembershipChanged:
            print("the batch has failed", flush=True)
    print("has finished", flush=True)


with gridcast.join() as world:
    row = world.split_rows()
    globals()[sys.argv[1]]()
