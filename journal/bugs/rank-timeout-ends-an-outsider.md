# `rank-timeout` ends a rank that nobody can be waiting for

**Found by** an independent check of the changes to the client.

**How it showed.** Ranks waited on a split for some of its members. A healthy rank outside the split, which only watched for a file, was killed. If a member hangs, both can be killed, as in `b901ad5f`.

**Cause.** `HangWatch::hung_rank()` does not ask whether the rank is a member of a communicator that is stuck.

**Fix.** It passes over the communicators of which the rank is no member. A subgroup that is only being opened counts as the world, since the late rank's node does not know of it.

**Test.** `jobs.AnIdleOutsider.is_not_ended_while_the_others_wait_for_their_own`.
