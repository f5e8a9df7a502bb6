# A Fortran allocatable component travelled as its address

## How it showed

An independent check: `broadcast_scalar` of a type with an allocatable component succeeded, and the receiver
crashed.

## Cause

A derived type is moved as its bytes.

## Fix

A scalar is refused if two copies of it, made by its type's own routine in zeroed memory, differ. Only types that
gfortran marks as needing finalization are copied. A sourced allocation would not do: padding may differ, and
freeing it runs the program's final procedures.

Still open: arrays of such types. A `type(*)` argument says nothing of components, and a `class(*)` one, with or
without `contiguous`, made gfortran 12 pass the wrong elements for `cells%depth`. Pointer components cannot be seen
at all, as in C++.

Searching the elements for what looks like an array's descriptor was thought of, and not built. It would miss allocatable
scalars and strings, and would now and then refuse a correct program whose unset members hold a stale descriptor.

An independent check found that `scatter` still sent the root's addresses if only `blocks` held them. `blocks` is now
checked as elements of `mine`'s type, where `mine` is a scalar.

It also built `class(*)` forms for arrays. They refused the open case, but `broadcast(cells%depth)` then moved the
wrong bytes as a success. The caller's descriptor does give that away, by its span, but gfortran overwrites the span
in every way tried of passing the argument on. Entry points written in C would see it, and would have to refuse
`cells%depth`, which works now. `start` and `halo` would stay open: a `class(*)` argument of assumed rank has no valid
span, and some crash the compiler.

## Test

`jobs.Fortran.a_scalar_with_an_allocated_component_is_refused`. The open case is
`an_array_with_allocated_components_is_refused`.

The check added `blocks_with_allocated_components_are_refused`, which failed before, and
`a_part_of_each_element_is_not_taken_for_another`. Allocatable scalars, strings, polymorphic, inherited and nested
components were all refused, and no final procedure ran.

## Cost

A refused call leaks two copies of the components. The check reads gfortran's own record of a type, and other
compilers go without it.
