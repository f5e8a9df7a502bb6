# Disks belong to machines

**The problem.** Launchers counted machines' disks, but no parts. Ranks counted parts, but only the disks that they sat on. So each move changed the voters, and a run could stand
still beside a whole checkpoint. These bugs came from that:
[idle disks did not vote](../bugs/idle-machines-disks-do-not-vote.md), [nor were they read](../bugs/idle-machines-disks-are-not-read.md),
[attempts began that could not restore](../bugs/attempts-begin-that-cannot-restore.md), [a run was lost with its first disk](../bugs/run-is-lost-with-its-first-disk.md), and
[one that was created on a machine of spares never ran](../bugs/run-created-on-a-machine-of-spares.md).

The *voters* are a record's sets of disks. The *seats* are the machines that have ranks.

## What was built

1. **One verdict.** `storage::judge_disks()` has no I/O. It takes each disk's listing and parts, and the newest record, and says `afresh`, `wait`, `refuse` or `restore`.
   [The launcher's rules](../../src/launch/README.md#a-named-run) have its table. Launchers, the hosts that share out places, and ranks all ask it.
2. **A rank begins at every disk that has a part** (`launch/host/seats.hpp`). The first map takes those seats as moves, and the next save sends the ranks home.
3. **Every machine's disk votes**, with ranks or without. [How idle disks vote](how-idle-disks-vote.md) has that half.
4. **While there is no checkpoint, the founders change the voters before any rank starts** (`storage/voter_change.hpp`).

Two rules at first stayed with the launchers, and are now part of the verdict. One asks whether an attempt could have run on other copies of a run's only disk. It needs the grid, so the caller passes a predicate.
The other is the change of voters. The leader asks for the verdict before the claims, and every founder again after them, when copies have their own names.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does an idle disk give up its parts? | A rank is seated there. | Its launcher sends them. That is a new protocol for bulk data, outside the plans that keep messages off each other's links. |
| A listing does not show that a file is damaged. | Every disk with a part gets a seat. Each had a rank when it was written, so there are ranks enough, unless some are copies. | The fewest seats that have every part, as first designed, and a report from a rank that finds damage. `gridcast run` has no next decision to tell. |
| How many ranks go to such a machine? | All whose own disks lack the parts that it has. | One. It would read the whole machine's states for the others. |
| Does rank 0 move? | If it has standard input, only for a part that no other disk lists, or [back to a machine with the same input](../bugs/rank-0-stays-away-from-its-only-whole-file.md). | Like any other. The spare's machine may lack that input. |
| A later restore needs other seats, or a machine that is away. | A named run ends its attempt inside that `restore()`, and the next decides anew. `gridcast run` is refused, and the same command resumes it. | Moving ranks in a restore. A move needs a confirmed checkpoint in memory, which is what has been lost. |
| A standby has a needed part. | The verdict's seats get the places first. | The newest records, as before. A replaced machine may have the parts and an old record. |
| Who is told the newest record? | One machine judges by its own. The others' reports leave the voters out. | Every launcher, by every other. With a thousand disks, that is 10 MB in each status message. |
| Does a launcher refuse a job with no name? | No. It only seats the ranks, whose restore is `refused` as documented. | Refusing at once. A script may empty the folder or choose another before its program joins. |
| With what code is a named run refused a checkpoint? | 1, once all disks have been read again. | 2, after which systemd never tries again. A folder that cannot be listed shows no parts, and that may pass. |
| Does an absent machine stay a voter? | Only if fewer than three would be left. | Never: of three machines, two reboots in turn strand the run. Always: with one of four gone for good, one more lost disk does. The model shows both. |
| How is a replaced disk told from an absent one? | It is not. The choice of voters needs only to know whether a machine is away. | Recording each disk's machine, which changes the format. And disks may move between machines. |
| When does a disk join? | With any new checkpoint, whether or not it has parts of it. | Only with its parts, as before. An idle disk would then never vote. |

**Costs.** A launcher lists its checkpoints' folders every 2 s until it is of an attempt. A job whose ranks had moved begins with them there, and pays for their way home.
An attempt with no checkpoint waits for every founder's disk, and for up to three more records.

## The model

Its opening comment lists what it checks. In short: nothing confirmed is lost, an attempt that begins can restore, one fault stops nothing, and a refusal is final for a reason.
`tools/check-model seats` takes the five numbers below. Each search was complete, and found no error. CI runs the first.

| machines | ranks | attempts | saves | disk faults | millions of states |
| --- | --- | --- | --- | --- | --- |
| 3 | 2 | 1 | 1 | 1 | 0.19 |
| 3 | 2 | 1 | 1 | 2 | 1.9 |
| 3 | 2 | 1 | 2 | 1 | 2.7 |
| 3 | 2 | 2 | 1 | 1 | 4.8 |
| 3 | 2 | 1 | 3 | 0 | 0.07 |
| 3 | 2 | 2 | 2 | 0 | 0.27 |
| 3 | 2 | 3 | 1 | 0 | 0.54 |
| 4 | 3 | 1 | 1 | 1 | 3.3 |
| 5 | 3 | 1 | 1 | 0 | 0.63 |

The decision is also checked in every state for one attempt more. Machines may be away, and ranks move, without limit.
With the first rule for seats, `3 2 2 1 2` was complete at 51 million states, and `3 2 2 2 1` was stopped after 48 million, with no error.
`storage.DiskVerdict.*` gives the real function every arrangement of ten fates on three to five disks.

`tools/plant-bugs` has 17 bugs for it. These were the code's rules:

| planted bug | the check that fails |
| --- | --- |
| `only-ranks-disks-become-voters`, `only-ranks-disks-vote-in-a-save`, `voters-shrink-for-any-absence` | One fault stops nothing. |
| `ranks-start-before-the-first-voters-are-recorded` | Likewise. |
| `ranks-are-seated-without-regard-to-parts`, `an-attempt-needs-only-a-majority` | An attempt that begins can restore. |

**Wrong guesses.**
- The model first allowed any number of backups. Two of them were all of a run's two voters, and it began afresh. That is [a limit that no rule can end](../bugs/a-copy-votes-as-its-disk.md), so there is now one backup, and none of an only voter.
- A seal seemed to show every backup. But a folder with no record has no seal, and [the code had that bug](../bugs/a-spares-backup-votes-as-its-disk.md).

**Where the code differs.** In the model, a folder with no record never votes, an idle disk gets every record, two voters are equal, and rank 0 has no input.

**Not modelled.** Attempts that overlap, and the right to replace a checkpoint, are only in `disks.pml`.
Neither model has shared or merged folders, another run's disk, `--lost-disks`, several nodes on a machine, or a grid in pieces. Here, disks are struck only between saves and attempts, which may have been interrupted, and a checkpoint's parts are written in one step.
