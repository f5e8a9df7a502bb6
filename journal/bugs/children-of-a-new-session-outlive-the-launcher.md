# The children of a rank that began a session outlived a killed launcher

**How it showed.** An independent tester's rank left its process group, called `setsid`, and started children. They outlived the launcher's SIGKILL in 5 of 16 runs.

**Cause.** Such a rank leads a group with its old number again, in a new session. If it had not yet been reaped, the launcher's watcher took it for [a stranger with a reused id](signal-to-a-reused-id.md).

**Fix.** The launcher notes when it last started a rank. A leader in another session that had started by then is no stranger, since a listed number is not given out again while the launcher lives.

**Test.** `jobs.AKilledLauncher.leaves_no_child_of_a_rank_that_began_a_session` fails without the fix. The test for strangers is unchanged.

**Cost.** None. The start is read from `/proc`, and without that the group is spared as before. Children that a rank starts while it is in some other group are outside its own, and escape as they always have.
