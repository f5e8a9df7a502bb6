"""Turns the arguments of a send, a receive or a probe into the native ones, or into a refusal."""
import operator
from typing import Any, Optional

from . import arrays
from .calls import Call, int32

ANY_RANK = -1
ANY_TAG = None
_ALL_BITS = 2**64 - 1


def _bits(number: int, role: str) -> int:
    number = operator.index(number)
    if not 0 <= number <= _ALL_BITS:
        raise ValueError(f"{role} is a number from 0 to 2**64 - 1")
    return number


def _in_c_order(buffer: Any) -> Any:
    """The other end cannot tell in which order the elements lie, so there is only one."""
    if arrays.in_fortran_order(buffer):
        raise ValueError("the array is in Fortran order: pass its .T at both ends, or see numpy.ascontiguousarray")
    return buffer


class Message(Call):
    """The arguments of the native start_message(). `root` is the other rank."""

    tag = ignored = 0

    def __init__(self, name: str) -> None:
        super().__init__("send" if name == "send" else "receive")
        self.only_probes = name == "probe"

    def spell_send(self, data: Any, to: int, tag: int) -> None:
        self.fill(_in_c_order(data), None, int32(to, "the rank"))
        self.tag = _bits(tag, "a tag")

    def spell_receive(self, room: Any, source: int, tag: Optional[int], ignored: int) -> None:
        self.fill(None, _in_c_order(room), int32(source, "the rank"))
        self.ignored = _ALL_BITS if tag is None else _bits(ignored, "`ignored`")
        self.tag = 0 if tag is None else _bits(tag, "a tag")

    def _stand_ins(self, source: Any, output: Any) -> list[Any]:
        """A message is the array's own bytes, gaps and all. But a receive may not write its array's gaps."""
        return [source, output if arrays.packed(output.dtype) == output.dtype else output.copy()]

    def _write_output(self, outcome: Any) -> None:
        if outcome:
            for field, received in zip(arrays.fields(self.output), arrays.fields(self.target)):
                field[...] = received

    def run_on(self, native: Any) -> Any:
        return self.start_on(native).wait_or_abandon()

    def start_on(self, native: Any) -> Any:
        return native.start_message(self.collective, self.source, self.target, self.root, self.tag, self.ignored,
                                    self.only_probes, self.refusal)
