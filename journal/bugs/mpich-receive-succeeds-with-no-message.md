# Under MPICH, a receive succeeded with no message

An independent check of the clients found it under `--mpi mpich`, in a rank that cancelled receives from any rank while others used its window.

**Cause**, by reading. Such a receive is two requests in MPICH. If its message has come, the cancel's one turn of progress completes and frees the network's request, and the cancel then frees it again.
A one-sided call that is handled in the same turn has taken that request by then.

**Fix.** MPICH never sees a cancel that would fail. The provider numbers those receives, and the drop-in withdraws one there first (`cancels.cpp`).
Making every cancel succeed lost: the provider would have to give a message back, and a later receive may have overtaken it.

The test then hung, since that one turn finds only the cancel's own end, and the window was never served. So a cancel polls first.

**Test.** `provider.SideRoads.a_cancel_that_comes_too_late_spoils_no_later_receive`. It failed without the fix only with `OTHER_MPI`, as MPICH 5 is not in CI.
