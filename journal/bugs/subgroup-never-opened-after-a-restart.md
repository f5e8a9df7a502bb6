# No subgroup opened with a node that had once restarted

## How it showed

An independent check restarted a node, had all ranks meet again, and tried ten new subgroups with it. All failed.

## Cause

Members call at different times, and only some have the subgroup open when a map changes. So that all would fail alike, each
node failed the call by itself if any member had ever been absent.

## Fix

A decision now names the subgroups that are pending, and every member's node opens them then. So all read one fate from it, and keep
a failure for ranks that call later. A caller asks for such a decision if a member is absent, or has left or come since the caller's
last outcome on the parent: it cannot know whether that member will call. Otherwise the subgroup opens. `engine/subgroup_ledger.hpp` has the protocol.

## Test

`engine.Subgroups.OneOpensWithARankThatHasComeBack` and `MembersThatHaveHeardOfDifferentChangesFailAlike`. The random client
demanded that a rank which came back always fail. It now demands that until the rank has made a call on the parent.

An independent check found nothing wrong in 1,200 fresh schedules of the `communicators` family, nor in 98,000 seeds of its own
`tests/jobs/simulated/random_subgroups.cpp`, which has restarts, pauses, leavers, deadlines and up to three ranks a node. An earlier form
of that reported 6 hangs in 90,000: each was a node without a majority, whose `isolation-timeout` outlasted the simulator's patience.
`jobs.Communicators.subgroups_that_open_amid_random_faults_have_one_outcome` runs 200 seeds. The check also found the random client as strict
as the new promise allows.

## Cost

A subgroup that fails costs a recovery, where it used to fail at once. A recovery's report and a rank's call have new fields.
