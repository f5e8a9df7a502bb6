"""Checks that an argument is memory that Gridcast can use, and says what its elements are.

Calls are made at shutdown too, when nothing can be imported. dtype.name and str(dtype) would try.
"""
import math
from typing import Any, Callable

import numpy
import numpy.ma

from ._native import SharedResult, Type

_TYPES = {numpy.dtype(name): it for name, it in Type.__members__.items() if name != "byte"}
_PLAIN = {dtype: (element, numpy.empty(0, dtype)) for dtype, element in _TYPES.items()}


def is_number(value):
    return isinstance(value, (int, float, complex, numpy.number, numpy.bool_))


def in_fortran_order(buffer):
    """Whether it lies in that order alone. A vector lies in both."""
    return (isinstance(buffer, numpy.ndarray) and buffer.flags.f_contiguous
            and not buffer.flags.c_contiguous)


def is_empty(buffer):
    if isinstance(buffer, numpy.ndarray):
        return buffer.size == 0
    try:
        return buffer is not None and memoryview(buffer).nbytes == 0
    except TypeError:  # It is no buffer, for which pair() refuses it.
        return False


def view(buffer, role):
    if not isinstance(buffer, numpy.ndarray):
        try:
            buffer = numpy.asarray(memoryview(buffer))
        except TypeError:
            raise TypeError(
                f"the {role} must be a NumPy array or another buffer, not {type(buffer).__name__}"
            ) from None
    if buffer.dtype.hasobject:
        raise TypeError(f"the {role} holds Python objects or strings of no fixed length, whose "
                        "addresses mean nothing to another process")
    if isinstance(buffer, numpy.ma.MaskedArray):
        if b"\1" in numpy.ma.getmask(buffer).tobytes():
            raise ValueError(f"the {role} has masked elements: pass its .data and its .mask apart")
        buffer = buffer.data
    if not buffer.flags.c_contiguous:
        advice = ("pass its .T, whose blocks lie in a row" if buffer.flags.f_contiguous
                  else "see numpy.ascontiguousarray")
        raise ValueError(f"the {role} is not C-contiguous: {advice}")
    return buffer


def from_library(allocate: Callable[[int], Any], shape: Any, dtype: Any) -> Any:
    """An array over what `allocate` gives for so many bytes."""
    dtype = numpy.dtype(dtype)
    if dtype.hasobject or packed(dtype) != dtype:
        raise TypeError("the library's buffers hold no Python objects, and no records with gaps between their fields")
    shape = numpy.broadcast_shapes(shape)
    size = math.prod(shape) * dtype.itemsize
    memory = allocate(size)
    return numpy.ndarray(shape, dtype, buffer=memory if size > 0 else None)


def is_shared_result(array: Any) -> bool:
    while isinstance(array, numpy.ndarray):
        array = array.base
    return isinstance(array.obj if isinstance(array, memoryview) else array, SharedResult)


def pair(source, target):
    """Both as arrays. None stands for a buffer that this rank lacks."""
    if source is None and target is None:
        raise TypeError("the input and the output cannot both be None")
    if is_number(source):
        source = numpy.array(source)
    source = None if source is None else view(source, "input")
    target = numpy.empty(0, source.dtype) if target is None else view(target, "output")
    if source is None:
        source = numpy.empty(0, target.dtype)
    if not target.flags.writeable and not is_shared_result(target):
        raise ValueError("the output is read-only")
    return source, target


def plain_pair(source: Any, target: Any) -> "tuple[Any, Any, Type] | None":
    """What pair() gives, and their element, if each is None or an array of the same kind of number
    that can be used as it is."""
    given = source if target is None else target
    if type(given) is not numpy.ndarray or (known := _PLAIN.get(given.dtype)) is None:
        return None
    element, empty = known
    if target is None:
        return (source, empty, element) if source.flags.c_contiguous else None
    if source is None or (type(source) is numpy.ndarray and source.dtype is target.dtype
                          and source.flags.c_contiguous):
        return (empty if source is None else source, target, element) if target.flags.carray else None
    return None


def element_type(source, target):
    if source.dtype != target.dtype:
        raise TypeError(f"the input is {source.dtype} but the output is {target.dtype}")
    return _TYPES.get(target.dtype, Type.byte)


def _has_fields(dtype):
    return dtype.kind == "V" and dtype.names is not None


def packed(dtype):
    """The same fields with no gaps. In a view such as cells[["depth", "salt"]], a gap is another
    field, which is not the call's to touch."""
    if dtype.subdtype:
        return numpy.dtype((packed(dtype.base), dtype.shape))
    if not _has_fields(dtype):
        return dtype
    return numpy.dtype({"names": dtype.names,
                        "formats": [packed(dtype.fields[name][0]) for name in dtype.names]})


def fields(array):
    if not _has_fields(array.dtype):
        return [array]
    return [field for name in array.dtype.names for field in fields(array[name])]


def overlap(one, other):
    """Whether two contiguous arrays share a byte. The gaps between their fields are not theirs."""
    return numpy.may_share_memory(one, other) and any(
        numpy.shares_memory(mine, theirs)
        for mine in fields(one.reshape(-1)) for theirs in fields(other.reshape(-1)))


def signature(dtype):
    """What ranks must agree on beyond a Type, which knows other elements only by their size."""
    return "" if dtype in _TYPES or dtype.str in ("|u1", "|S1", "|V1") else _spelled(dtype)


def form(array: Any, is_transposed: bool) -> str:
    """What decides the meaning of its bytes, for a restore to compare. Plain bytes have none."""
    if array.ndim == 1 and array.dtype.str == "|u1":
        return ""
    shape = "x".join(map(str, array.shape)) if array.size > 1 else ""
    order = "F" if is_transposed else "C"
    return f"{_spelled(array.dtype)}, order {order}\0{shape}\0{_offsets(array.dtype)}".rstrip("\0")


def _offsets(dtype: Any) -> str:
    """A record's fields need not lie in the order of their names."""
    dtype = dtype.base
    if dtype.subdtype:
        return _offsets(dtype)
    if not _has_fields(dtype):
        return ""
    return "{%s}" % ",".join(f"{dtype.fields[name][1]}{_offsets(dtype.fields[name][0])}" for name in dtype.names)


def _spelled(dtype):
    if dtype.subdtype:
        return f"{_spelled(dtype.base)}{dtype.shape}"
    if _has_fields(dtype):
        return "{%s}" % ",".join(f"{name!a}:{_spelled(dtype.fields[name][0])}" for name in dtype.names)
    return dtype.str
