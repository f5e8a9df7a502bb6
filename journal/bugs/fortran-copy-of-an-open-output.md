# A Fortran call on a copy of an open request's output is not refused

**How it showed.** An independent tester noted it as a lead, and it was then brought about. A request sums into the complex array `sums`, and before its wait the program makes a call on `sums%re`.
That is a mistake, which promise O6 says is `refused`.

- As an input, the part gave a successful sum of the values from before the request.
- As an output, it was written back over the result of a `zero_copy` request, which then gave (200, 2) for (2, 2) as a success. A request that works on copies kept its own result, and the later call's was lost.

**Cause.** The library compares addresses. gfortran packs such a part into a temporary, and passes only that. So it does for an expression, and for a section that the program's own wrapper takes as contiguous.

**Why it is open.** The library gets the same bytes, in the same temporary, from a correct call on another array that has the same values. The test's program makes both calls. These were considered:

- Refusing a copy while any request is open would refuse correct programs. So would refusing one that shares values with an open output, as all arrays of zeros do. And a wrapper's copy cannot be told from an array.
- A `bind(c)` interface gets the part's own address and stride. But gfortran 12 then [moves an allocatable array for good](fortran-start-moves-an-allocatable-array.md), which harms correct programs, and a wrapper's copy would still pass.

**Tests.** `jobs.Fortran.a_part_of_an_open_requests_output_is_refused` is expected to fail. `a_call_takes_a_part_of_an_array_that_only_equals_an_open_requests_output` is the correct twin, which a fix must not refuse.
