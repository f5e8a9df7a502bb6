# Fortran refused an empty part or expression

**How it showed.** An independent tester's rank owned no cells, and gave `cells%depth` to `reduce_scatter`. The call was refused on all ranks as having an assumed-size array, in every run. So was `allreduce(2*tracers, total)` with no tracers.

**Cause.** gfortran numbers its temporaries from 0, so an empty one is `(0:-1)`. That is how it describes `a(0:*)`: the two descriptors were printed, and agree in every field.

**Fix.** Such a buffer is taken for empty if the call shows that none of it is used: by `counts`, or without them by another buffer that is surely empty. It then makes no difference which of the two it is.

**Still open.** If both buffers are such, and there are no `counts`, the call is still refused. To take it would let a sum of `a(0:*)` [succeed and do nothing](fortran-empty-and-assumed-size-arrays.md).
Forms of assumed shape for each rank would tell them apart, but would make an assumed-size array a compile error, and need the overlapping forms that have brought several bugs. That was not tried.

**Test.** `jobs.Fortran.so_is_an_empty_part_or_expression` fails without the fix. `both_buffers_may_be_empty_parts` is expected to fail.

**Cost.** None.

An independent tester of the fix found that `gather_any_rank` and `scatter_any_rank` still refused a rank other than the root whose two buffers were both empty parts, though `counts` showed it. The buffer that only the root
uses now counts as holding nothing elsewhere. `jobs.Fortran.so_is_an_empty_part_or_expression` fails without that.

**An independent check.** The first case passes. After that second fix, so do 33 valid calls with empty parts and expressions, of which some have two dimensions or a root that owns nothing. Ten calls that would
use an `a(0:*)`, and three with an array that is not allocated, are all refused.

Another independent tester gathered and scattered parts and expressions on three ranks, with every root and all counts from 0 to 2. All 648 calls were right, and an array of assumed size was still refused unless all counts were 0.
