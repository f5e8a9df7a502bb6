# A restore closes every name whose teams have changed

## The problem

A name means its latest split, and a restore takes time back. So `reopen()` could give the teams of a later step, and the job ended with other bits and exit code 0.
Each restore compared what the ranks remembered, and [three](../bugs/reopen-gives-a-split-of-a-later-step.md) [such](../bugs/some-later-splits-outlast-a-restore.md) [mends](../bugs/two-discarded-parts-lose-the-job.md)
left four holes, which independent checks found:

- If [all ranks of a parent died](../bugs/later-split-of-a-parent-that-died-whole.md), nobody knew of the change.
- A save made the ranks forget a change, though the disk lagged behind that save. `start_over()` had the same hole.
- Subgroups were not compared at all.
- A subgroup's name stayed spent, so a step that was done again was refused.

## The rule

The nodes' register, which outlives any rank, stamps a name when a split gives some rank another team, or uses a closed name again. The stamp is the last save that had been called for.
A restore closes every name whose stamp is its checkpoint's save or later, and gives every rank its part of every other.

| question | answer | why not otherwise |
| --- | --- | --- |
| What is closed? | Every communicator of the path. | Subgroups pair up one pair at a time. If only the new pair were closed, a rank would wait for a mate that still had its old pair. |
| What counts the saves? | The world's number of a save's last step. | Newcomers and failed saves would spoil a counter. |
| Which save is a disk's checkpoint? | Ranks remember it for the two that the disk may hold. If none does, all that ever changed is closed. | A file's stamp is that of a later poll, after `start_save()` or `flush()`. And no format had to change. |
| Changes before the first save or restore? | They have no stamp. | The first `start_over()` would close what a program had just set up. |
| Closed names? | 1,024 hashes. Beyond that every first split counts as a change. | Each recovery carries them. Closing too much is loud, or costs one more split. |
| How do all nodes close the same? | A save or a restore is news on the register's tree, and no node is prepared for it until its own earlier news is known to all. | A node that commits late would otherwise close a subgroup that was made after the restore. |

A save sends no news unless a communicator was dropped since the last.

## Parts that are destroyed

"Reopen, or else split" needs all ranks to decide alike, whichever of them had destroyed their parts.

| option | verdict |
| --- | --- |
| Close a part at the next save, as before | Its rank then splits alone after a restore. The old code answered that by ending the era, on a guess. |
| Close the whole name if any part goes | A program in which rank 0 has no use for its part, and the others keep theirs, loses its newcomer. |
| Give up at the node, and take that back in a restore | A restore that no death caused begins no era, and the node's `leave` cannot be taken back within one. |
| Let `reopen()` find a destroyed part until the next save | Changes the bits of runs without faults, in programs that destroy and then reopen or split. |
| **Only note the drop. A save closes a split once all its communicators are dropped.** | Chosen. |

A member that calls on a dropped communicator would then wait for ever. So its node closes the split, and the call gets `mismatch` as it did before.

## The model

`tests/model/names.pml` has 0.96 million states with one fault, and 2.7 million with two. It catches 13 planted bugs. One needs two faults: a restore that only hides a name lets a later checkpoint bring the wrong teams back.

Our first claim was that a program which never changes its teams never loses a handle. The model refuted it with two faults: a name that was closed and then made again counts as changed, even with the same teams.
To tell would take the teams of every closed name, so that stays. Such a program has had to reopen or split already.

## What is still the program's to get right

A name's first split stands, even if it is newer than the checkpoint, since programs keep such handles across restores. So `reopen()` cannot tell a program whether it has come to some step.
A rank that a standing split left out is still answered by its own library when it splits alone.
