# After one failure of a long call, a Fortran root was late for every retry

**How it showed.** An independent tester, trying to break [the fix for calls in place](fortran-in-place-part-zeroed-by-a-failure.md), had a rank miss one deadline of 1.5 s in a `reduce` of 256 MiB.
The root's failure took 13 s, and each later one 3 s, so the root was then blamed for every retry.

**Cause.** That fix's search for a common value put every value into a hash table, which took 40 times as long as the call, and up to three times its memory.

**Fix.** Buffers are compared only if neither is over 1 MiB. Otherwise the output is left as it was, which is always safe.

**Test.** The mismatch of `jobs.Fortran.a_failure_leaves_the_input_of_a_call_in_place_on_a_part` ends with a longer call, whose output must be as it was. That fails without the fix, and needs no clock.

**Cost.** In Fortran, a failure no longer zeroes the output of a call with a longer buffer, which narrows that promise further. It still holds nothing of the failed call.

**An independent check.** In the first case the failure now takes 1.5 s and the first retry succeeds, blocking or not. Of the checked outcomes under kills and pauses, 51,000 came after this fix, with buffers on both sides of 1 MiB.
With two arrays of 64 MiB and one death, a rank peaks at 220 MB. It was 318 MB with the search, and 156 MB before either fix.
