"""Batches of the world that exceptions abandon, as a rank dies. An earlier request or a call inside tells of it."""
import os
import signal
import unittest

import gridcast

expect = unittest.TestCase()


def die_as(rank: int) -> None:
    if world.rank == rank:
        os.kill(os.getpid(), signal.SIGKILL)


with gridcast.join() as world:
    other = world.duplicate("other")
    world.barrier()
    die_as(5)
    request = other.barrier(wait=False)
    with expect.assertRaises(ZeroDivisionError), world.batch():
        expect.assertRaises(gridcast.MembershipChanged, request.wait)
        raise ZeroDivisionError()
    expect.assertRaisesRegex(gridcast.MembershipChanged, "rank 5 .* left", world.allreduce, 1)
    expect.assertEqual(world.allreduce(1), 5)

    die_as(4)
    request = other.barrier(wait=False)
    with expect.assertRaisesRegex(gridcast.MembershipChanged, "world/other"), world.batch():
        request.wait()
    expect.assertRaisesRegex(gridcast.MembershipChanged, "rank 4 .* left", world.allreduce, 1)
    expect.assertEqual(world.allreduce(1), 4)

    with expect.assertRaisesRegex(gridcast.MembershipChanged, "rank 3 .* left"), world.batch():
        die_as(3)
        other.barrier()
    expect.assertEqual(world.allreduce(1), 3)
    print("passed")
