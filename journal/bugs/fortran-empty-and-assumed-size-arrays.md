# Fortran refused empty sections, and took some assumed-size arrays for empty or short

## How it showed

An independent check: `a(5:2)` was refused. Looking into that showed that a sum of `a(0:*)` succeeded and did
nothing, and that `a(-3:*)` counted as three elements.

## Cause

gfortran gives `a(5:2)` the extent -2. It marks an assumed-size array by an upper bound of -1, which gives the
standard's extent of -1 only if the lower bound is 1.

## Fix

Assumed size is found by the upper bound in gfortran's own descriptor. Any other negative extent is empty. `a(5:3)`
has the very descriptor of `a(*)`, and stays refused wherever the argument is of assumed rank.

## Test

`jobs.Fortran.an_empty_section_is_an_empty_buffer` and `an_assumed_size_array_is_refused_whatever_its_lower_bound`.

An independent check ran the first case again, and it held.

## Cost

None.
