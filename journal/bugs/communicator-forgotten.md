# A communicator whose members all restart vanishes

## How it showed

An independent check restarted both members of a split by colour, and of a subgroup. `reopen()` found neither. The new test showed
the opposite too: one that had been closed came back, if a sibling from the same split was still open.

## Cause

Only the nodes that held a communicator, or a sibling, kept its record, and a sibling's nodes never heard that it was closed.

## Fix

Every node keeps a register of all open communicators (`engine/register.hpp`). The call that makes one cannot commit until all live
nodes have its entry. Its call root tells all when a rank there closes it, ahead of that rank's next call. A recovery keeps the entries
that all survivors have, so nothing needs to be remembered of a closed one. Numbers start again from the admitting map's, shifted by
32 bits, as they did beside a sibling.

Closing waits for nobody. So if all members die before any other node has heard of it, the communicator is found again, as if they had
died a moment sooner. That cannot be once a later collective of the world has succeeded.

## Test

`jobs.Communicators.one_whose_members_all_restart_is_found_again`, and
`those_of_lost_ranks_are_found_again_amid_random_faults_unless_they_were_closed`. Without the fix, the second's schedules both lose
communicators and bring closed ones back. With it, 7,500 more of them held, and 4,000 of `random_subgroups`.

The change moved the timing of every schedule, and one of the recurring faults' then met [that known issue](recurring-faults-freeze-the-job.md), until
its own fix. Of 180 other such schedules, 12 failed with the change and 13 without.

An independent check added pauses, cuts, slow links, meshes and `evict-silent` off, and 12,000 such schedules held. It traced five seeds that failed before the test waited for
every rank. In each, a node that had kept restarting was evicted while its rank slept, so the fault was the test's. Memory did not grow over 8,000 subgroups that were closed.

## Cost

A split or a subgroup takes one more round trip over the world's tree, and a node that pauses delays it, member or not. That is two
messages for each node of the job, and up to two more when a communicator is closed. They are of a new kind, `RegisterNews`. Every node holds every open
communicator's name and ranks, and every report and decision of a recovery carries them.
On 1,024 simulated nodes with 2,048 subgroups open, that was about 0.9 MB more on each node, and a recovery took 92 ms where it had taken 35.
