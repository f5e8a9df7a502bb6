"""Plain integers, which have any length in Python and never wrap, and so must not here.

A call carries an integer of up to 64 bits, or else says that a rank has a longer one. All ranks learn
that alike, and then make further calls for it.
"""
import math

import numpy

COMBINE = {"sum": sum, "prod": math.prod, "min": min, "max": max}


def is_integer(number):
    if isinstance(number, numpy.generic):
        return number.dtype.kind in "iu"
    return isinstance(number, int) and not isinstance(number, bool)


def _short(number):
    """The number and 0, or else 0 and how many bytes it needs."""
    return (number, 0) if number.bit_length() < 64 else (0, number.bit_length() // 8 + 1)


def _as_array(number, length):
    return numpy.frombuffer(bytearray(number.to_bytes(length, "little", signed=True)), numpy.uint8)


def _from_array(array):
    return int.from_bytes(array.tobytes(), "little", signed=True)


def for_broadcast(number, root):
    """An array to broadcast, and a function that then makes the result."""
    room = numpy.array(_short(number), numpy.int64)

    def result(members, further):
        value, length = room.tolist()
        if length == 0:
            return value
        whole = _as_array(number if _short(number)[1] == length else 0, length)
        further("broadcast", whole, whole, root)
        return _from_array(whole)

    return room, result


def for_allreduce(number, op, rank, size):
    """An array to reduce in place, by which operation, and a function that then makes the result."""
    value, length = _short(number)
    if op == "sum":
        # 64 bits hold the sum of either half over any number of ranks.
        room = numpy.array([*divmod(value, 2**32), length], numpy.int64)
    elif op == "prod":
        room = numpy.zeros(size + 1, numpy.int64)
        room[rank], room[-1] = value, length
    else:
        room = numpy.array([value if op == "max" else -value, length], numpy.int64)

    def result(members, further):
        *values, any_long = room.tolist()
        if any_long:
            return COMBINE[op](_gather(number, size, further))
        if op == "sum":
            return values[0] * 2**32 + values[1]
        if op == "prod":
            return math.prod(values[member] for member in members)
        return values[0] if op == "max" else -values[0]

    return room, "sum" if op in ("sum", "prod") else "max", result


def _gather(number, size, further):
    longest = numpy.array(max(_short(number)[1], 8), numpy.int64)
    further("allreduce", longest, longest, op="max")
    mine = _as_array(number, longest.item())
    every = numpy.zeros((size, mine.size), numpy.uint8)
    return [_from_array(every[member]) for member in further("allgather", mine, every).members]
