# Fortran strings moved the wrong bytes

## How it showed

An independent check: `broadcast(name(6:7))` overwrote the next variable, an allocatable string component moved
nothing, and a `class(*)` dummy that held `iv(1:6:2)` had its gaps overwritten. All were successes.

## Cause

gfortran 12 gives a `type(*)` argument a single string with its declared length, or with 0. It gives a `class(*)`
array as one of 8-byte addresses, whatever that holds.

## Fix

`broadcast`, `scatter`, `gather` and `allgather` are generic. A scalar is `class(*)`, which has a string's true
length, and each rank of array is `type(*)`. Any other way in refuses a single string. A `class(*)` array is always
refused.

Tried and dropped: a form for characters beside the one for any type does not compile, as it is ambiguous.
`class(*)` for arrays too gives `cells%depth` at the wrong address.

Still open: a section of a deferred-length array, `names(2:3)`, comes with the description of `names(1:2)`, or with
a wild address, through `type(*)`, `class(*)` and `bind(c)` alike. `print` shows the wrong elements too. Only
refusing every array of strings would stop it.

## Test

`jobs.Fortran.a_string_moves_with_its_own_length` and `the_gaps_of_an_unlimited_polymorphic_section_are_left_alone`.
The open case is `a_section_of_a_deferred_length_array_moves_its_own_elements`.

An independent check gathered 43 kinds of scalar, substring and expression, all rightly. It compared the raw
descriptors of `names(2:3)` and `names(1:2)` through `type(*)` and `class(*)`, of fixed and of assumed rank: every
field was the same. The compiler steps by an element length of 0, for a local array or a component. Module variables
and dummy arguments were right.

## Cost

A dummy argument of assumed rank or of `type(*)` no longer compiles as `data` or `mine` of those four: it needs
`broadcast_any_rank` and so on. `class(*)` arrays of 8-byte elements, and arrays of `c_ptr`, are now refused.
