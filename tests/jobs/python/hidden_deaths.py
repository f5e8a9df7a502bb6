"""Batches of the world that exceptions abandon, as a rank dies in each."""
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
    with expect.assertRaises(ZeroDivisionError), world.batch():
        die_as(5)
        expect.assertRaises(gridcast.MembershipChanged, other.barrier)
        raise ZeroDivisionError()
    expect.assertRaisesRegex(gridcast.MembershipChanged, "rank 5 .* left", world.allreduce, 1)
    expect.assertEqual(world.allreduce(1), 5)

    with expect.assertRaisesRegex(gridcast.MembershipChanged, "world/other"), world.batch():
        die_as(4)
        other.barrier()
    expect.assertRaisesRegex(gridcast.MembershipChanged, "rank 4 .* left", world.allreduce, 1)
    expect.assertEqual(world.allreduce(1), 4)
    print("passed")
