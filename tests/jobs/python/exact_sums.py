"""Holds exact sums to rational arithmetic. Every rank draws all the values, and gives its share."""
import math
import random
import struct
import sys
import unittest
from collections.abc import Iterator
from fractions import Fraction

import numpy

import gridcast

LARGEST, LEAST = sys.float_info.max, 5e-324
draw = random.Random(1)
expect = unittest.TestCase()


def rounded_sum(values: list[float]) -> float:
    if specials := [value for value in values if not math.isfinite(value)]:
        return sum(specials)
    total = sum(map(Fraction, values), Fraction())
    try:
        return float(total)
    except OverflowError:
        return math.inf if total > 0 else -math.inf


def near(exponent: int, spread: int) -> float:
    exponent = min(max(exponent + draw.randint(-spread, spread), 0), 2046)
    bits = draw.getrandbits(1) << 63 | exponent << 52 | draw.getrandbits(52)
    return float(struct.unpack("d", struct.pack("Q", bits))[0])


def cases() -> Iterator[list[float]]:
    yield from ([], [-0.0], [LEAST], [LEAST, -LEAST], [LARGEST, LARGEST, -LARGEST], [LARGEST] * 9000,
                [LARGEST, 2.0**970], [LARGEST, 2.0**970, -LEAST], [-LARGEST, -2.0**970], [2.0**-1022, -LEAST],
                [0.1] * 30000, [-1.9999999] * 30000, [LEAST] * 30000)
    for filler in [], [1.0] * 20000:
        for specials in [math.nan], [math.inf], [-math.inf] * 4096, [math.inf, -math.inf], [math.inf, math.nan]:
            yield filler + specials
    # Ties, and what breaks them from far below, at every place in a digit.
    for exponent in [*range(-1020, -930), *range(-30, 30), *range(980, 1024)]:
        for odd in 0, 1:
            tie = [math.ldexp(1 + odd * 2**-52, exponent), math.ldexp(1, exponent - 53)]
            sign = draw.choice([1, -1])
            yield [sign * value for value in tie + draw.choice([[], [LEAST], [-LEAST]])]
    for count in [3, 40] * 100 + [15000] * 6:
        exponent, spread = draw.choice([0, 2046, draw.randint(0, 2046)]), draw.choice([0, 3, 60, 2046])
        values = [near(exponent, spread) for _ in range(count)]
        yield values + [-value for value in values[2:]] * draw.getrandbits(1)


with gridcast.join() as world:
    for values in cases():
        draw.shuffle(values)
        cuts = [0, *sorted(draw.randint(0, len(values)) for _ in range(world.size - 1)), len(values)]
        mine = numpy.array(values[cuts[world.rank]:cuts[world.rank + 1]], dtype=float)
        expect.assertEqual(world.allreduce(mine, op="exact").hex(), rounded_sum(values).hex(), values[:9])

    # Over a block of a million terms, unaligned, and in Fortran order.
    long = numpy.zeros(8 * 2_200_000 + 1, numpy.uint8)[1:].view(float).reshape((1000, -1), order="F")
    long[...] = 1.9999999
    expect.assertEqual(world.allreduce(long, op="exact"), float(Fraction(1.9999999) * long.size * world.size))

    runs, totals = numpy.array([[1e300, 1.0, -1e300], [0.5, 0.25, 0.0]]), numpy.ones(2)
    world.allreduce(runs, totals, "exact", wait=False).wait()
    expect.assertEqual(list(totals), [world.size, 0.75 * world.size])
    world.allreduce(totals, totals, "exact")
    expect.assertEqual(list(totals), [world.size**2, 0.75 * world.size**2])
    with world.batch():
        expect.assertEqual(world.allreduce(runs, op="exact"), 1.75 * world.size)

    for values, output, why in [(numpy.ones(3), totals, "not 2 equal runs"), (runs, numpy.ones(0), "1 to 4096 totals"),
                                (numpy.ones(2, "f4"), numpy.ones(1, "f4"), "64-bit floats")]:
        expect.assertRaisesRegex(gridcast.Refused, why, world.allreduce, values, output, "exact")
    expect.assertEqual(list(totals), [0, 0])
    expect.assertRaisesRegex(gridcast.Refused, "an allreduce", world.reduce, totals, totals, "exact", 0)
    if world.size > 1:
        expect.assertRaisesRegex(gridcast.Mismatch, "operation is (exact|sum) on", world.allreduce, totals, totals,
                                 "exact" if world.rank == 0 else "sum")
        expect.assertRaisesRegex(gridcast.Mismatch, "count is [12] on", world.allreduce, runs,
                                 totals[:1 if world.rank == 0 else 2], "exact")
    print("passed")
