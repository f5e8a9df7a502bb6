"""Turns a collective's arguments into the native ones, or into a refusal.

A call that is wrong must still take its number, or this rank would run a call behind the others.
So whatever can raise does so here, before anything is issued.
"""
import operator
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy

from . import arrays, integers
from ._native import Collective, Op, Type
from .patterns import Pattern

# The calls of requests that have not given their outcome, as weak references, and those of them
# whose output is a copy.
_open_calls, _open_copies = set(), set()
# pybind11 makes these anew whenever it is asked.
_COLLECTIVES, _OPS = Collective.__members__, Op.__members__


class Call:
    """The arguments of the native start()."""

    source, target = arrays.pair(b"", None)
    element = Type.byte
    op = Op.sum
    root = 0
    counts: Sequence[int] = ()
    receive_counts: Sequence[int] = ()
    pattern: tuple[bytes, Sequence[tuple[int, int]], Sequence[tuple[int, int]]] = b"", (), ()
    refusal = ""
    signature = ""
    number = None  # If the call is to return a number: makes it, given the members.
    output = target  # The program's own array, of which `target` may be a packed copy.
    in_place = False

    def __init__(self, collective):
        self.collective = _COLLECTIVES[collective]

    def fill_elementwise(self, source, target, root=0):
        """For a collective that has no blocks, so that any order in memory will do."""
        if arrays.in_fortran_order(source) or arrays.in_fortran_order(target):
            if not all(buffer is None or arrays.in_fortran_order(buffer) for buffer in (source, target)):
                raise ValueError("one array is in Fortran order, and the other is not")
            # A rank that held the same array in C order would match up the wrong elements.
            self.signature = "Fortran order"
            source, target = (None if buffer is None else buffer.T for buffer in (source, target))
        return self.fill(source, target, root)

    def room_for(self, number):
        if not arrays.is_number(number):
            raise TypeError("missing 1 required argument: only a number needs no output array")
        room = numpy.array(number)
        self.number = lambda members: room[()] if room.dtype.kind == "m" else room.item()
        return room

    def room_for_broadcast(self, number, is_root):
        if not integers.is_integer(number):
            return self.room_for(number)
        room, self.number = integers.for_broadcast(int(number) if is_root else 0)
        self.signature = "an integer"
        return room

    def reduce_number(self, number, op, rank, size):
        if integers.is_integer(number) and op in integers.COMBINE:
            self.signature = f"{op} of integers"
            room, self.number = integers.as_sum(int(number), op, rank, size)
            op = "sum"
        else:
            room = self.room_for(number)
        self.fill(room, room).reduce_with(op)

    def sum_exactly(self, source: object, totals: object) -> None:
        """With one total, any order in memory will do."""
        if isinstance(source, numpy.ndarray) and arrays.in_fortran_order(source) and numpy.size(totals) == 1:
            source = source.T
        self.fill(source, totals).reduce_with("exact")

    def fill(self, source, target, root=0, counts=None):
        # The root and the buffers come first, so that a later refusal zeroes the right output.
        self.root = int32(root, "the root")
        plain = arrays.plain_pair(source, target)
        if plain is not None and not _open_copies:
            self.source, self.target, self.element = plain
            self.output = self.target
        else:
            self._attach(*arrays.pair(source, target))
            self.element = arrays.element_type(self.source, self.target)
            self.signature += arrays.signature(self.target.dtype)
        if counts is not None:
            self.counts = [_count(count) for count in counts]
        return self

    def expect(self, counts: Iterable[int]) -> None:
        self.receive_counts = [_count(count) for count in counts]

    def trade_with(self, pattern: Pattern) -> None:
        if not isinstance(pattern, Pattern):
            raise TypeError(f"the pattern must be a gridcast.Pattern, not {type(pattern).__name__}")
        # An iterator would be empty from the second call on.
        if isinstance(pattern.sends, Iterator) or isinstance(pattern.receives, Iterator):
            raise TypeError("a pattern's sends and receives are lists, and no iterators")
        self.pattern = (split_name(pattern.name),
                        [(int32(peer, "a peer"), _count(count)) for peer, count in pattern.sends],
                        [(int32(peer, "a peer"), _count(count)) for peer, count in pattern.receives])

    def _attach(self, source, output):
        """Arrays with gaps between their fields are copied, and others are used where they lie."""
        buffers = self._stand_ins(source, output)
        copies = buffers[0] is not source or buffers[1] is not output
        # The library makes this check itself, but cannot see through copies.
        for weak in (_open_calls if copies else _open_copies).copy():
            if (call := weak()) and any(
                    arrays.overlap(call.output, it) for it in (source, output)):
                if (request := call.request()) and request._native.is_of_ended_life():
                    call.let_go()
                    continue
                raise ValueError("a buffer overlaps the output of a request: wait for that first")
        self.in_place = copies and arrays.overlap(source, output)
        self.source, self.target, self.output = *buffers, output

    def _stand_ins(self, source: Any, output: Any) -> list[Any]:
        return [it if arrays.packed(it.dtype) == it.dtype else it.astype(arrays.packed(it.dtype))
                for it in (source, output)]

    def _write_output(self, outcome: Any) -> None:
        if outcome or not self.in_place:
            self.output[...] = self.target

    def stay_open(self, request):
        self.request = request
        _open_calls.add(weakref.ref(self, _open_calls.discard))
        if self.target is not self.output:
            _open_copies.add(weakref.ref(self, _open_copies.discard))

    def finish(self, outcome):
        """Writes the output, if the library had only a copy of it."""
        if self.target is not self.output:
            self._write_output(outcome)
        self.let_go()
        return outcome

    def let_go(self) -> None:
        """Nothing more is written to the output."""
        self.target = self.output
        for calls in _open_calls, _open_copies:
            if calls:
                calls.discard(weakref.ref(self))

    def reduce_with(self, op):
        if self.element is Type.byte:
            raise TypeError(f"reductions need native 32- or 64-bit numbers, not {self.target.dtype}")
        if op not in _OPS:
            raise ValueError(f"op is one of {', '.join(_OPS)}, not {op!r}")
        self.op = _OPS[op]

    def refuse(self, error):
        if _came_from_signal_handler(error):
            raise error
        self.refusal = f"{type(error).__name__}: {error}".encode(errors="replace")

    def run_on(self, native: Any) -> Any:
        if self.counts or self.refusal or self.receive_counts or self.pattern is not Call.pattern:
            # The request gets no name: a traceback would keep it, open, after the call had raised.
            return self.start_on(native).wait_or_abandon()
        return native.run(self.collective, self.source, self.target, self.element,
                          self.target.itemsize, self.op, self.root, self.signature)

    def start_on(self, native):
        return native.start(self.collective, self.source, self.target, self.element,
                            self.target.itemsize, self.op, self.root, self.counts, self.refusal,
                            self.signature, *self.pattern, self.receive_counts)


def _came_from_signal_handler(error):
    """A handler can run at any line. It alone is given the frame from which it is called."""
    step = error.__traceback__  # None if there was no memory for it.
    while step and step.tb_next:
        caller, step = step.tb_frame, step.tb_next
        for value in step.tb_frame.f_locals.values():
            if any(it is caller for it in (value if type(value) is tuple else [value])):
                return True
    return False


def _count(count: int) -> int:
    count = operator.index(count)
    if not 0 <= count < 2**63:
        raise ValueError("a count is negative or too large")
    return count


def int32(number, role):
    number = operator.index(number)
    if not -2**31 <= number < 2**31:
        raise ValueError(f"{role} does not fit 32 bits")
    return number


def split_name(name):
    if not isinstance(name, str):
        raise TypeError(f"the name must be a str, not {type(name).__name__}")
    return name.encode()
