# A failure zeroed the input of a Fortran call in place on `cells%depth`

**How it showed.** An independent tester killed a node during `allreduce(cells%depth, cells%depth)`. Every survivor's depths were then 0, and the retry gave 0 as a success, in every run.
So it was with every collective that has two buffers, every kind of failure, and where only one of the two is a part.

**Cause.** gfortran packs each such argument into a temporary of its own. The library saw a separate output and zeroed it, and the compiler copied the zeros over the input.

**Fix.** A copy cannot always be recognized: it may be made for a wrapper of the program's, and then looks like any array. But copies of variables that overlap have a value in common.
So the module marks all its calls (through `gridcast_issue_packed`; a first version put the mark in `Call`, where earlier programs leave junk). After a failure such a call's output is zeroed only if it had no value but 0 in common with the input, and is otherwise left as it was.
Numbers are compared whole, complex ones by halves, and other types by bytes, since substrings may overlap and padding may differ.
It is done in the client and not in the module, which could not have put an output back safely if that belonged to an open request.

**Test.** `jobs.Fortran.a_failure_leaves_the_input_of_a_call_in_place_on_a_part` makes 16 calls fail by a mismatch, a refusal, a deadline and a death. Without the fix, 14 of them lose their input. The other two check that a separate output is still zeroed.

**Cost.**

- An output that is in truth separate is left as it was, and not zeroed, if it shares a value with the input, as after `total = mine`. For strings and derived types that is the usual case. This narrows the promise,
  and cannot be avoided: those bytes and addresses are just what a wrapper passes on for a call in place. Nothing of the failed call is ever in such an output.
- A Fortran call that did not already work on copies makes one of its output, unless that is all zeros or overlaps the input. That goes for `zero_copy` too. It was not timed.
- A failure builds a table of the smaller buffer's values, of up to 3 MiB. With no memory for that, or [if a buffer is over 1 MiB](fortran-failure-makes-the-root-late.md), the output is left as it was.

**Still open.** The saved promise A9 says that a separate output is zeroed, so what this costs is listed as a known issue. `jobs.Fortran.a_failure_zeroes_a_separate_output_that_equals_the_input`
and `a_failure_zeroes_a_long_separate_output` are expected to fail.

**An independent check.** The first case passes. Fortran ranks, one to three a node, made 12 kinds of call under a deadline, in place on a part and not, blocking and as requests, through 83 kills and 53 pauses.
All 178,000 outcomes had the right buffers, where the earlier source had 57 wrong in 20 s. An open request that went out of scope, or was left by `exit`, was a plain death. The check found two bugs of the fix, both since fixed: the mark in `Call`, which
also broke the build of the tests, and [the slow search](fortran-failure-makes-the-root-late.md). One cost remains that is not named above. With no memory for the copy, a blocking sum of two plain arrays that used to run is `refused`,
and so is each retry, until the program zeroes the output itself (64 MiB each, with 40 MB to spare). That is a known issue too: `jobs.Fortran.a_blocking_call_holds_no_copy_of_a_separate_output`.

With the mark out of `Call`, an independent tester saw the first case still keep its input at `-O2`, and a C++ program that was compiled with the header from before the mark run correctly on the new library.
