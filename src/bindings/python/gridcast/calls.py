"""Turns a collective's arguments into the native ones, or into a refusal.

A call that is wrong must still take its number, or this rank would run a call behind the others.
So whatever can raise does so here, before anything is issued.
"""
import operator

import numpy

from . import arrays
from ._native import Collective, Op, Type


class Call:
    """The arguments of the native start()."""

    def __init__(self, collective):
        self.collective = Collective.__members__[collective]
        self.source, self.target = arrays.pair(b"", None)
        self.element = Type.byte
        self.op = Op.sum
        self.root = 0
        self.counts = []
        self.refusal = ""
        self.signature = ""
        self.number = None  # An array of one element, if the call is to return its value.

    def fill_elementwise(self, source, target, root=0):
        """For a collective that has no blocks, so that any order in memory will do."""
        given = [buffer for buffer in (source, target) if buffer is not None]
        if any(map(arrays.in_fortran_order, given)):
            if not all(map(arrays.in_fortran_order, given)):
                raise ValueError("one array is in Fortran order, and the other is not")
            # A rank that held the same array in C order would match up the wrong elements.
            self.signature = "Fortran order"
            source, target = (None if buffer is None else buffer.T for buffer in (source, target))
        return self.fill(source, target, root)

    def room_for(self, number):
        if not arrays.is_number(number):
            raise TypeError("missing 1 required argument: only a number needs no output array")
        self.number = numpy.array(number)
        return self.number

    def fill(self, source, target, root=0, counts=None):
        # The root and the buffers come first, so that a later refusal zeroes the right output.
        self.root = int32(root, "the root")
        self.source, self.target = arrays.pair(source, target)
        self.element = arrays.element_type(self.source, self.target)
        counts = [] if counts is None else [operator.index(count) for count in counts]
        if not all(0 <= count < 2**63 for count in counts):
            raise ValueError("a count is negative or too large")
        self.counts = counts
        return self

    def reduce_with(self, op):
        if self.element == Type.byte:
            raise TypeError(f"reductions need native 32- or 64-bit numbers, not {self.target.dtype}")
        if op not in Op.__members__:
            raise ValueError(f"op is one of {', '.join(Op.__members__)}, not {op!r}")
        self.op = Op.__members__[op]

    def refuse(self, error):
        self.refusal = f"{type(error).__name__}: {error}".encode(errors="replace")

    def start_on(self, native):
        return native.start(self.collective, self.source, self.target, self.element, self.op,
                            self.root, self.counts, self.refusal, self.signature)


def int32(number, role):
    number = operator.index(number)
    if not -2**31 <= number < 2**31:
        raise ValueError(f"{role} does not fit 32 bits")
    return number


def split_name(name):
    if not isinstance(name, str):
        raise TypeError(f"the name must be a str, not {type(name).__name__}")
    return name.encode()
