"""Turns the state of a save or a restore into the native one, or into a refusal."""
from collections.abc import Mapping, MutableMapping
from typing import Any

import numpy

from . import arrays, held_modules
from .calls import Call

State = Mapping[str, Any]


def spelled(state: State, is_written: bool) -> tuple[list[tuple[bytes, Any]], str]:
    """The named arrays, and why the call is refused if it is."""
    try:
        if not isinstance(state, Mapping) or not all(isinstance(name, str) for name in state):
            raise TypeError("a state is a dict of arrays, by name")
        parts = [_part(name, part, is_written) for name, part in state.items()]
        return parts if is_written else [*held_modules.parts_to_save(), *parts], ""
    except Exception as error:
        call = Call("save")
        call.refuse(error)
        return [], call.refusal


def places(state: object) -> dict[str, int]:
    """For part_again(). It keeps no array alive."""
    return {name: id(part) for name, part in state.items()} if isinstance(state, Mapping) else {}


def part_again(state: Any, earlier_places: dict[str, int]) -> None:
    """A failure may come between `state["before"] = state["now"]` and the line that parts the two. This gives each
    name an array of its own again. One that has stayed under its name is kept, since the program may hold it too."""
    if not isinstance(state, MutableMapping):
        return
    kept: list[Any] = []
    for name in sorted(state, key=lambda name: id(state[name]) != earlier_places.get(name)):
        if isinstance(part := state[name], numpy.ndarray):
            if any(numpy.may_share_memory(part, other) for other in kept):
                state[name] = part.copy("K")
            kept.append(state[name])


def _part(name: str, buffer: Any, is_written: bool) -> tuple[bytes, Any]:
    role = f"state's `{name}`"
    if arrays.is_number(buffer):
        raise TypeError(f"the {role} is a number, which no restore could change: use numpy.array(x)")
    array = arrays.view(buffer.T if arrays.in_fortran_order(buffer) else buffer, role)
    if arrays.packed(array.dtype).itemsize != array.dtype.itemsize:
        raise ValueError(f"the {role} has gaps between its fields: give the whole array's .view('u1')")
    if is_written and not array.flags.writeable:
        raise ValueError(f"the {role} is read-only")
    Call("save").fill(array, None)  # It raises if a request has yet to write there.
    form = arrays.form(array, arrays.in_fortran_order(buffer))
    return (f"{name}\0{form}" if form else name).encode(), array
