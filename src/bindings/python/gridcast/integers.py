"""Sums and products of plain integers, which never wrap in Python, and so must not here."""
import math

import numpy


def _halves(number):
    """64 bits hold the sum of either half over any number of ranks."""
    return divmod(number, 2**32)


def _whole(high, low):
    return high * 2**32 + low


def as_sum(number, op, rank, size):
    """An array to sum in place, and a function that then makes the result of the call's members."""
    if op == "sum":
        halves = numpy.array(_halves(number), numpy.int64)
        return halves, lambda members: _whole(*halves.tolist())
    factors = numpy.zeros((size, 2), numpy.int64)
    factors[rank] = _halves(number)
    return factors, lambda members: math.prod(_whole(*row) for row in factors[members].tolist())
