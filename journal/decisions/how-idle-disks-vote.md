# How idle disks vote

**The problem.** [Disks belong to machines](disks-belong-to-machines.md), but a machine with no rank is in no collective. Its disk must still take claims and records, and the ranks must hear that it has.
`storage/disk_errand.hpp` has the messages, and `checkpoint/disk_steps.hpp` the invariants.

| question | chosen | not taken |
| --- | --- | --- |
| Who writes an idle disk? | Its launcher, on an errand from rank 0. Notes and the launchers' statuses carry that, and the reply. | An idle spare's node. That puts files into the membership protocol, and a machine whose nodes have retired has none. |
| Which records does it get? | Those that change the voters or the idle machines, the first checkpoint's, and those that need its vote. | All, as in the design. Each change of a status goes to every launcher, and each flush would wait for their ticks. A disk with an old record is as good a member of the next majority. |
| Are errands ordered? | No. One that comes late is like a rank's slow thread. | By stamp: a script's next program may begin again at attempt 1. By a counter: a rank 0 that is cut off could hide the live one's. |
| When is an idle machine away? | When the map has none of its nodes and it has not replied since, or its disk has failed or been slow for 2 s. Its vote is still taken if it is needed. | By the launchers alone. They need up to 15 s, so machines that die in quick succession would all stay voters. |
| Does a save wait for a machine that has just become idle, or come back? | Yes, once, for its reply or those 2 s. | Leaving the record to the next save, as first built. Ranks go home in that very save, which dropped the written checkpoint. |
| One disk has all parts | It votes alone. | Adding idle disks. They cannot save the checkpoint, and beside a shared folder they may be bare mount points. |
| Two disks | [The senior has two votes](../bugs/one-lost-disk-of-two-strands-a-run.md). | |
| Does a folder with no record vote? | Only while there is no checkpoint, as before. A new disk now gets a record before its parts. | Never, as in the design. A job of `gridcast run` would then begin on one disk, and `PowerCuts.AtEveryStepOfASaveLoseNothingConfirmedEvenWithOneDisk` may remove just that one. |

A launcher repeats its last errand every 5 s. That shows a disk that has since filled, hung or been emptied, and keeps its files from a purge.

**The model.** In `disks.pml` a disk may be idle in a save, and gets the record only if the others are no majority. It catches `idle-disks-vote-is-not-awaited`, `new-disk-votes-before-it-has-caught-up` and `disk-votes-as-it-is-claimed`.
Every voter must have a record, and parts unless it is idle. Merged folders and the table of attempts are in no model.

**Cost.** With idle machines, a job's first restore has two more round trips between launchers, and each checkpoint one more short broadcast. Where the ranks' disks are no majority, each record waits for such a round trip.
A standby with no place has no vote.
