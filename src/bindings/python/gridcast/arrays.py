"""Checks that an argument is memory that Gridcast can use as it is, since nothing is copied."""
import numpy

from ._native import Type


def is_number(value):
    return isinstance(value, (int, float, complex, numpy.number, numpy.bool_))


def in_fortran_order(buffer):
    """Whether it lies in that order alone. A vector lies in both."""
    return (isinstance(buffer, numpy.ndarray) and buffer.flags.f_contiguous
            and not buffer.flags.c_contiguous)


def _view(buffer, role):
    if not isinstance(buffer, numpy.ndarray):
        try:
            buffer = numpy.asarray(memoryview(buffer))
        except TypeError:
            raise TypeError(
                f"the {role} must be a NumPy array or another buffer, not {type(buffer).__name__}"
            ) from None
    if buffer.dtype.hasobject:
        raise TypeError(f"the {role} holds Python objects, which mean nothing to another process")
    if not buffer.flags.c_contiguous:
        advice = ("pass its .T, whose blocks lie in a row" if buffer.flags.f_contiguous
                  else "see numpy.ascontiguousarray")
        raise ValueError(f"the {role} is not C-contiguous: {advice}")
    return buffer


def pair(source, target):
    """Both as arrays. None stands for a buffer that this rank lacks."""
    if source is None and target is None:
        raise TypeError("the input and the output cannot both be None")
    if is_number(source):
        source = numpy.array(source)
    source = None if source is None else _view(source, "input")
    target = numpy.empty(0, source.dtype) if target is None else _view(target, "output")
    if source is None:
        source = numpy.empty(0, target.dtype)
    if not target.flags.writeable:
        raise ValueError("the output is read-only")
    return source, target


def element_type(source, target):
    if source.dtype != target.dtype:
        raise TypeError(f"the input is {source.dtype} but the output is {target.dtype}")
    name = target.dtype.name if target.dtype.isnative else "byte"
    return Type.__members__.get(name, Type.byte)
