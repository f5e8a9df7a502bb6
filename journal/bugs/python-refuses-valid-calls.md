# Python refused two valid calls

## How it showed

An independent check: a call in `__del__` at shutdown, and a Fortran-order `reduce` with an empty output off the
root.

## Cause

`dtype.name` imports a module, and so does pybind11 at its first array. An empty buffer's order and dtype were
compared though nothing uses it.

## Fix

Neither import is left for a call to make. Off the root, an empty buffer that only the root uses counts as `None`.

## Test

`jobs.Python.a_destructor_may_make_a_call_at_shutdown` and
`a_buffer_that_only_the_root_uses_may_be_any_empty_array`.

An independent check read the change and ran the first case again, which held.

## Cost

None.
