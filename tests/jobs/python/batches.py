"""Batches that succeed and fail."""
import contextlib
import unittest

import numpy

import gridcast

expect = unittest.TestCase()
with gridcast.join() as world:
    with world.batch() as batch:
        expect.assertEqual([world.allreduce(call) for call in range(20)], [12 * call for call in range(20)])
        sides = numpy.full((4, 3), world.rank)
        request = world.halo(sides, sides, wait=False)
        expect.assertTrue(request.wait().provisional)
    expect.assertEqual((batch.outcome.collective, batch.outcome.sequence), ("batch", 0))

    with expect.assertRaisesRegex(gridcast.Mismatch, "rank 3 .* in call 0 of the batch"), world.batch():
        with contextlib.suppress(gridcast.Mismatch):
            world.allreduce(1, op="max" if world.rank == 3 else "sum")

    with expect.assertRaises(ZeroDivisionError if world.rank == 5 else gridcast.Refused), world.batch():
        world.allreduce(1 / (world.rank - 5))

    with expect.assertRaisesRegex(gridcast.Refused, "cannot be split"), world.batch():
        world.split_rows()
    expect.assertEqual((world.allreduce(1), world.next_sequence, world.successes), (12, 5, 2))
    print("passed")
