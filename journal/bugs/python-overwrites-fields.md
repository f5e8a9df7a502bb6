# Python overwrote fields that it was not given

## How it showed

An independent check: `broadcast(cells[["depth", "salt"]])` replaced the field between them. A search for the like
found that a masked array lost its mask.

## Cause

NumPy calls such a view contiguous, with the other fields as gaps. A masked array's buffer is its data alone.

## Fix

An array with gaps is packed into a copy, and only its fields are written back, as the outcome is given. An array
with masked elements is refused.

## Test

`jobs.Python.a_view_of_some_fields_leaves_the_others_alone` and `masked_elements_do_not_pass_for_data`.

An independent check tried reordered, overlapping, titled and empty fields, record arrays, ctypes structs and a
read-only input. All held.

## Cost

Aligned structs with padding are copied too, since padding looks like any other gap. They travel packed.
