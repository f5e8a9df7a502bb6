# A session that outlived `MPI_Finalize` aborted or hung the job

**How it showed.** In an independent tester's program under MPICH, ranks finalized a session after `MPI_Finalize`. The first long sum of those that were still at work then
aborted the job (3 of 3). If only one rank held a session, the job hung at its end (2 of 2).

**Cause.** While a session is open, MPICH's `MPI_Finalize` neither runs the callbacks nor waits. The drop-in left all the same, without having met the other ranks.

**Fix.** It counts the open sessions, and leaves in whichever finalization comes last.

**Test.** `mpich.Calls.a_session_may_outlive_finalize` fails without the fix.

**Cost.** A rank that exits with a session still open has died, as one does that skips `MPI_Finalize`.

**An independent check.** Both first cases pass. So did 12 more under MPICH 4.0.2, of which 9 failed before the fix: a session closed by an exit handler, by another thread or 5 s late, one opened before `MPI_Init`, two at once, sums on its own
communicator after `MPI_Finalize`, and both Fortran modules. Three of them also had their calls taken with two ranks a node. Never closing a session loses ranks with the host alone too, and opening one after the last finalization crashes the host.
