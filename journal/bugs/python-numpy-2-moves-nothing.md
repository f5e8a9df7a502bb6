# Under NumPy 2, calls succeeded and moved nothing

With NumPy 2.4.6, a sum of 1 to 4 over four ranks left 0 in its output and reported success. So did
broadcasts. `pip install .` takes any NumPy, and the tests ran only under Debian's 1.24.

**Cause.** `pybind11/numpy.h` has its own copy of NumPy's private dtype structure, and Debian 12's
predates NumPy 2, which moved the element size. `nbytes()` was 0 on every rank, so the calls matched.

**Fix.** The native module no longer knows of NumPy. It asks for plain bytes through Python's buffer
protocol, and the package passes the element size. `py::buffer` would not do: it also asks for a
format, which NumPy refuses for dates and durations. Requiring a newer pybind11 would have mended
only this release of NumPy, and pinning NumPy 1 would not have reached an existing environment.

**NumPy 2's other changes** needed no fix. The package never passes `copy=`. It turns NumPy's integers
into Python's before any arithmetic, so the new promotion rules change nothing. `StringDType` keeps
its text outside the array, and is refused like objects. The last two now have tests, and so has every
dtype of a fixed size.
