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
leader or local rank that refuses calls for that long has ended, since all listened from the start. The
nodes then fail to start, and each taken call says why. A failure to start no longer ends the process by itself.

An independent check found that this overrode an `isolation-timeout` that the user gave, and the default of any other
user of `Standby`. A node now gives up on a majority early only if that timeout is a year or more.

At first a neighbour that refused calls counted as ended too. So a firewall that refused one link, with a pause of over 9 s anywhere,
failed the start though nobody had died: an independent check saw that on 2x2. One node cannot tell the two apart, but a survey can. The node
now only reports the link as gone. The leader gives up if every link from those who answered to those who did not is so. While one is merely
silent, it may lead to a paused node, and by that to the rest.

## Test

`after_half_have_died_calls_fail_whatever_the_isolation_timeout`,
`the_first_call_fails_if_a_leader_has_died_on_standby` and
`the_first_call_fails_if_a_local_rank_has_died_on_standby`, in `tests/mpi/drop_in_test.py`.

`jobs.DropIn.a_pause_only_delays_the_first_sum_though_a_links_calls_are_refused` failed before the survey was asked. It now also ends the pause, and
requires the sum to succeed.

`an_isolation_timeout_that_is_given_holds_after_a_death` failed before that. The check also stopped a leader on
standby, a local rank on standby, and half of a running job, each for 22 s with no death. All sums succeeded.

Another check refused the calls to one node of 2x2, and paused each rank in turn for 20 s. It also lifted the firewall during the pause, and paused one or two nodes again once they ran. All held,
but for a pause of the very node that refuses calls. That one makes no calls of its own meanwhile, so it looked just like a dead one.

But it can call before it is paused. So in `MPI_Init` each leader now opens an idle connection to each neighbour (`standby_lifelines.hpp`), which its kernel keeps in a pause and closes at a death.
Refusals do not count while that is open. The neighbour wakes the node by it, and the node lets go a second after it has begun to make calls, on the sides where it is not the caller.
`jobs.DropIn.a_pause_of_the_node_that_refuses_all_calls_only_delays_the_first_sum` failed before. `the_first_sum_still_fails_if_a_sleeping_node_can_have_no_line` shows that a firewall alone
brings no endless wait. If the network forbids or drops the idle connection too, a paused node shows nothing that a dead one does not, and the start fails as before.

An independent tester paused three of the nodes of 2x2 behind a firewall for 15 s, one in each job, and the sums succeeded. A death in such a pause failed them 9 s later. The changed test also demands that the sum succeeds once the node wakes. But it holds the pause for only 5 s after the warning, where it used to wait up to 300 s for the failure that it expected.
At `bf587b6` they still failed, 3 times of 3, if that node woke while a neighbour was paused, and was then paused itself: it had let go before it had a line.
That has been [fixed since](mpi-firewalled-node-paused-after-it-woke.md).

## Cost

After a death, a pause of over 9 s that takes the majority away now fails the calls of communicators that lost
nobody. A death before the first map is reported only once any pause has ended.

Standby takes two more exchanges, and up to twelve more descriptors on a leader. A firewall that silently drops the idle connections delays `MPI_Init` by up to 5 s.
