# Python is refused a Fortran array of one layer

An independent check of the comparison of shapes in a restore found that it came with that.

**How it shows.** Fortran saves `heat(6, 1)`. Python's restore into `numpy.zeros((6, 1), order="F")` is `refused`, for 6x1 against 1x6. With two layers it succeeds.

**Cause.** By reading, such an array is in C order too, so Python does not reverse its shape as Fortran does.

**Fix.** Between Python and another language, shapes are compared without their extents of 1, which move no element. A first try did so everywhere, and took Python's own 1x6 for its 6x1.

**Cost.** None.

**Test.** `jobs.FortransArrayInPython`.
