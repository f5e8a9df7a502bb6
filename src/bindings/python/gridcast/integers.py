"""Plain integers, which have any length in Python and never wrap, and so must not here.

All travel at one length. A call must be one collective whatever the values, since a restarted rank
finds its place by counting successes.
"""
import math

import numpy

COMBINE = {"sum": sum, "prod": math.prod, "min": min, "max": max}
_BYTES = 128


def is_integer(number):
    if isinstance(number, numpy.generic):
        return number.dtype.kind in "iu"
    return isinstance(number, int) and not isinstance(number, bool)


def _as_array(number, dtype):
    if number.bit_length() >= 8 * _BYTES:
        raise ValueError(f"an integer has at most {8 * _BYTES - 1} bits and a sign; send a longer one as bytes")
    return numpy.frombuffer(bytearray(number.to_bytes(_BYTES, "little", signed=True)), dtype)


def _from_array(array):
    return int.from_bytes(array.tobytes(), "little", signed=True)


def for_broadcast(number):
    """An array to broadcast, and a function that then makes the result of the call's members."""
    room = _as_array(number, numpy.int64)
    return room, lambda members: _from_array(room)


def as_sum(number, op, rank, size):
    """An array to sum in place, and a function that then makes the result of the call's members."""
    if op == "sum":
        # 64 bits hold the sum of any digit of 32 over any number of ranks. The last has the sign.
        digits = _as_array(number, "<u4").astype(numpy.int64)
        digits[-1] = number >> (8 * _BYTES - 32)
        return digits, lambda members: sum(digit << 32 * place for place, digit in enumerate(digits.tolist()))
    every = numpy.zeros((size, _BYTES // 8), numpy.int64)
    every[rank] = _as_array(number, numpy.int64)
    return every, lambda members: COMBINE[op](_from_array(every[member]) for member in members)
