# An exception in Python could skip a call's number, or become a refusal

## How it showed

Found by reading. After `KeyboardInterrupt` or `MemoryError` early in a call, the rank's next call met the others'
previous one and succeeded. A signal handler's own exception was swallowed, and raised as `Refused`.

## Cause

Only an `Exception` while the arguments were checked was handled, and every such one counted as a wrong argument.

## Fix

Any exception but a `Failure` that leaves a collective or a split ends the incarnation, as Ctrl-C in the wait always
did. A handler's exception is known by its traceback: only a handler is given the frame that calls it. An exception
that Python raises before the method's first line is still one raised before the call. Fortran has no such case: a
failed allocation ends the process.

## Test

`jobs.Python.ctrl_c_cannot_make_a_call_skip_its_number`, `a_lack_of_memory_cannot_make_a_call_skip_its_number` and
`a_signal_handlers_exception_is_not_taken_for_a_wrong_argument`.

An independent check failed Python's allocations at each place in a sum, in about 380 jobs. None gave a wrong result.
An `AttributeError` came from an exception that had no memory for its traceback, which is fixed:
`an_error_with_no_memory_for_its_traceback_is_a_refusal`. The crashes that it traced are pybind11's:
`make_new_instance` does not check its allocation (SIGSEGV), and `pybind11_fail` asserts that no error is set
(SIGABRT). To the others each is a death. Ten kinds of wrong argument were still refused, and ended no incarnation.

## Cost

One more Python call in each collective. Such a rank must now `rejoin()`.
