"""Restores into arrays of the size that was saved, which would read its bytes as other values."""
import sys
import unittest

import numpy

import gridcast

expect = unittest.TestCase()
PLAIN = numpy.dtype([("depth", "f8"), ("salt", "f8")])
SWAPPED = numpy.zeros(1, [("salt", "f8"), ("depth", "f8")])[["depth", "salt"]].dtype


def only_fits_its_like(saved: numpy.ndarray, other: numpy.ndarray, why: str) -> None:
    world.save({"part": saved})
    expect.assertRaisesRegex(gridcast.Refused, why, world.restore, {"part": other})
    expect.assertFalse(any(other.tobytes()))
    like = numpy.zeros_like(saved)
    world.restore({"part": like})
    numpy.testing.assert_array_equal(like, saved)


def records() -> None:
    only_fits_its_like(numpy.ones(4, SWAPPED), numpy.zeros(4, PLAIN), "at .0,8.* where .*at .8,0")
    only_fits_its_like(numpy.ones((), [("cells", SWAPPED, 2)]), numpy.zeros((), [("cells", PLAIN, 2)]), "fields at")


def shapes() -> None:
    only_fits_its_like(numpy.ones((2, 3)), numpy.zeros((3, 2)), "shape 3x2.* where .*shape 2x3")
    only_fits_its_like(numpy.ones((2, 3), order="F"), numpy.zeros((3, 2), order="F"), "shape")
    only_fits_its_like(numpy.ones((2, 3), "u1"), numpy.zeros((3, 2), "u1"), "shape")
    only_fits_its_like(numpy.ones((1, 6)), numpy.zeros((6, 1)), "shape")


def from_fortran() -> None:
    """See fortran/forms.f90."""
    expect.assertRaisesRegex(gridcast.Refused, "shape", world.restore, {"part": numpy.zeros((2, 3))})
    field = numpy.zeros((2, 3), order="F")
    world.restore({"part": field})
    expect.assertEqual(field.tolist(), [[1, 3, 5], [2, 4, 6]])
    world.save({"part": field}, wait=False).wait()


with gridcast.join() as world:
    globals()[sys.argv[1]]()
    print("passed")
