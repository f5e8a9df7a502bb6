# A caught bad_alloc skipped a call's number

**How it showed.** An independent check failed the first allocation in one rank's `allreduce()`, and dropped that
timestep. Later sums mixed two timesteps.

**Cause.** `typed()` copied the operation and its signature before the call had taken its number. A search found the
like in `custom()`, `gridcast_refuse`, `subgroup()` and `reopen()`, and where copying an operation throws no
`std::exception`. `gridcast_test` needed memory to say that a request was pending.

**Fix.** `typed()` and `custom()` turn an exception into a refusal, which takes the number and fails on all ranks. The C
calls no longer allocate there. In `subgroup()` and `reopen()` no refusal can reach the others, so the rank dies.

**Test.** `jobs.FailingAllocations.in_a_blocking_call`, `in_c` and `in_a_subgroup`, which all fail without the fix.
`in_rejoin_and_reopen` covers `reopen()`.
An independent check read the fix and reran the first case, which held.

**Cost.** `Reduction` has one more member. One that `custom()` could not make stays refused.
