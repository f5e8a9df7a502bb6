# `reopen()` passed over what a failing rank had unwound

**How it showed.** An independent tester's program held two splits of one name: the whole grid, and then each node alone. A rank failed by an exception and was restarted. `reopen()` gave it the older, so its local sum
went into the others' call, and they had a successful 1003 for four ones (5 of 5 jobs). And where a rank dropped its handle before each loss, its namesakes
[piled up](lost-ranks-communicators-pile-up.md) again: 400 after 400 rounds. Both came of [the last fix](reopen-gives-a-destroyed-namesake.md).

**Cause.** One mark said that some rank had destroyed its last handle, and that fix took it to mean that the communicator was about to close. But a failing rank destroys its handles too. If a survivor holds the
communicator, a recovery wipes the lost rank's mark. If none does, the register kept it.

**Fix.** There are two marks. Both are handed on to members that come back later, so that they choose alike.

## The whole rule

A communicator that a rank has not reopened is in one of three states:

- *Open*: no mark.
- *Closing* (`will_close`): a member that was still there at an admission had let go of it, or one has closed it since.
- *Dropped* (`is_let_go` alone): a member let go of it, and all members were lost before its next call. It counts as open, as if that member had died a moment sooner.

An exception's unwinding [makes no mark](reopen-unwinding-with-a-call-open-closes-for-good.md). A node hands on the marks of its admission only [until a rank there reopens it](reopen-marks-outlive-the-failed-rank.md).

The world *stands in* for a parent that has ended or is closing. It does for a dropped one too, if the child has no mark: a failing rank would have dropped both.

`reopen(name)` gives the latest of the first kind that there is:

1. The caller's own children that are not closing.
2. For the world: those that are not closing, and for whose parent it stands in.
3. The caller's own children that are closing.
4. For the world: any other whose parent has ended, is closing or was dropped.

A rank's next split closes what is *hidden*:

- One that another member has closed, if there is a later namesake.
- One that no node held at the admission, if a later namesake of the same ranks is not closing. Its descendants go with it, but for those that the world would give under 2.

## Still open

A handle that was destroyed for good looks like one that a failure unwound, until its rank either calls or dies. So a temporary that all its members destroyed just before they were all lost is given again. A program
has to bear that anyway, since the loss may come a moment sooner. Conversely, a member that has begun to fail without an exception, and has not yet died when another is admitted, counts as closing what it has unwound by then. That
matters only if it has not also unwound an older namesake. `reopen()` cannot wait to find out, since that member may be waiting for this rank.
`jobs.Communicators.it_does_so_while_a_member_that_has_unwound_it_is_yet_to_die` is expected to fail. Up to the `reopen()`, its ranks do what those of the earlier fix's test do, which needs the opposite answer.

## Tests

In `jobs.Communicators`, `reopen_gives_the_latest_although_its_lost_members_had_unwound_it` (for one member, and for two that come back in turn) and `those_that_lost_ranks_had_unwound_do_not_pile_up` fail without the fix.
The first also guards that the child of an unwound parent does not displace a true orphan. The tests of the earlier fixes are unchanged.

## Cost

One more flag for each communicator in a recovery's report and in an admission, which changes the protocol.

## An independent check

An independent tester found both first cases mended. In 204 real jobs of random splits, subgroups and closings, with eight rounds of kills or exceptions each, every `reopen()` agreed with a model. Before the fix,
11 of 12 such jobs with exceptions failed. But three programs got a wrong communicator in 5 of 5 jobs each, as they did before the fix, and in none if the exception was a SIGKILL instead:

- A rank had a request open when an exception unwound the later namesake. That closed it for good, so the rank was given the older, and the others had a successful 1008 for nine ones.
- The *closing* mark outlived the rank that made it, on a node that was admitted while that rank was failing. After 100 good calls a third member was killed, and was given the older: 1006 for seven ones.
- The *dropped* mark stayed on a communicator that was reopened and used. After a later kill the world stood in for it, and gave its new child for a true orphan. That rank's sum was 1 for nine ones, and the others waited.

With two ranks a node, 1 of 24 random jobs met what looks like the last, and did so again in 2 of 6 runs.

[The first](reopen-unwinding-with-a-call-open-closes-for-good.md) and [the other two](reopen-marks-outlive-the-failed-rank.md) have been mended since.
