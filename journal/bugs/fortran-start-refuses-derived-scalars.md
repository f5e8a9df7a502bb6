# Fortran's `start` refuses a scalar of a derived type

## How it showed

An independent tester gave `start` the `gridcast_buffer` of a plain scalar of a derived type. It is refused on all ranks, though the blocking `broadcast` takes it.

## Cause

`gridcast_buffer` takes `type(*)` of any rank. To that, a polymorphic scalar comes with the length of its declared type, and looks just like a plain one.

## Why it is still open

| way out | why not |
| --- | --- |
| Take every such scalar | A polymorphic one would move in part, and an allocated string in one would move as its address, as a success. |
| A `class(*)` form for scalars beside the present one | gfortran 12 refuses it as ambiguous. [The way round that](fortran-component-travels-as-an-address.md) needs several arguments, and this has one. |
| That form, and one for each rank of array | Not built. A dummy argument of assumed rank would no longer compile, as it does not in `allgather`. |

An array of one element does the same job.

## Test

`jobs.Fortran.a_request_takes_a_scalar_of_a_derived_type` is expected to fail.

What was left open here went with [the typed module](../decisions/typed-fortran.md).
