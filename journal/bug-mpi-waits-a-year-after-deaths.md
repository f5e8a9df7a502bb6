# The drop-in waited for a year after deaths

## How it showed

An independent check: after two deaths of four, under a launcher that does not end the job, the survivors' calls
hung. So did the first taken call after one death, which the documents gave as a limit.

## Cause

The drop-in sets `isolation-timeout` and `start-timeout` to a year, to outwait pauses. Nothing told a death from a
pause there.

## Fix

Nothing restarts the ranks of a job that began on standby. So a node of one that lacks a majority for three
suspicion timeouts, beside a neighbour that is gone, gives up, and is then gone itself. Before the first map, a
neighbour, leader or local rank that refuses calls for that long has ended, since all listened from the start. The
nodes then fail to start, and each taken call says why. A failure to start no longer ends the process by itself.

## Test

`after_half_have_died_calls_fail_whatever_the_isolation_timeout`,
`the_first_call_fails_if_a_leader_has_died_on_standby` and
`the_first_call_fails_if_a_local_rank_has_died_on_standby`, in `tests/mpi/drop_in_test.py`.

## Cost

After a death, a pause of over 9 s that takes the majority away now fails the calls of communicators that lost
nobody. A firewall that refuses a link's calls fails the start, if the first map takes over 9 s for another reason
too.
