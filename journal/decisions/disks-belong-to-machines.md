# Disks belong to machines

**This is a design. The code does not follow it yet.** Only its model, `tests/model/seats.pml`, exists. What the code does today is in
[checkpoints on disk](checkpoints-on-disk.md) and [named runs](named-runs.md).

**The problem.** Launchers count machines' disks, but no parts. Ranks count parts, but only the disks that they sit on. So each move changes the voters, and a run can stand
still beside a whole checkpoint. These open bugs come from that, and their tests must pass once this is built:
[idle disks do not vote](../bugs/idle-machines-disks-do-not-vote.md), [nor are they read](../bugs/idle-machines-disks-are-not-read.md),
[attempts begin that cannot restore](../bugs/attempts-begin-that-cannot-restore.md), [a run is lost with its first disk](../bugs/run-is-lost-with-its-first-disk.md), and
[one that is created on a machine of spares never runs](../bugs/run-created-on-a-machine-of-spares.md).

A machine is *here* if it is in reach and its folder can be read and written. The *voters* are a record's sets of disks. The *seats* are the machines that have ranks.

## The decision

One function in `storage/`, with no I/O, replaces the launchers' rules and the ranks'. It takes each machine's listing, its newest record, and the ranks of which it has parts.
The record that counts is the newest on any machine that is here. The first row that fits is the answer.

| the disks | answer |
| --- | --- |
| No record, and a machine is away | Wait. |
| No record on any machine | Refuse a named run. Any other job begins afresh, with a record on one disk, as `create` writes it. |
| A majority of each set of voters, every rank's part, and enough nodes | Restore, with the seats below. If the record has no checkpoint, begin afresh. |
| A machine is away, or a voter is missing or only a copy | Wait, and say for what. An empty folder may be a disk that is not mounted yet. |
| Anything else | Refuse. Nothing that could still come would help. |

To wait uses up no attempt. A job that cannot wait, as under `gridcast run`, is refused with the same reason.

**Seats.** A rank can read any part on its disk for another rank. So go through the machines that are here, homes first, and give a rank to each that has a part which
those before it lack. The other ranks stay at home, or go to spares. Each such machine brings a new part, so there are always ranks enough.

## The rules

1. **Every machine's disk votes, with ranks or without.** Where no rank is, the launcher writes the claims and records, and makes room.
2. **A record is confirmed once a majority of each set has synced it.** A disk that does not answer is left out of the later steps, so an idle disk that hangs holds nobody up.
3. **A disk votes only if it holds a record.** Only a record has a seal, so a folder without one may be a backup. It takes a new name when it is claimed.
   A copy counts only if no voter of that set is missing, as today.
4. **A disk gets the current record before it becomes a voter.** Otherwise a power cut during the change leaves voters that cannot vote.
5. **The voters change with each new checkpoint, to all the disks that are here.** That takes today's two records. If a machine is away and fewer than three are here, the old voters stay too.
6. **While there is no checkpoint, the launchers change the voters before any rank starts.**
7. **Parts are written only under a confirmed record, and after every other checkpoint has been removed.** That is today's rule, but it must cover idle machines too.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does an idle disk give up its parts? | A rank is seated there. | Its launcher sends them. That is a new protocol for bulk data, outside the plans that keep messages off each other's links. Not modelled. |
| Does an absent machine stay a voter? | Only if fewer than three would be left. | Never: of three machines, two reboots in turn strand the run. Always: with one of four gone for good, one more lost disk does. The model shows both. |
| How is a replaced disk told from an absent one? | It is not. Rule 5 needs only to know whether a machine is away. | Recording each disk's machine, which changes the format. And disks may move between machines. |
| When does a disk join? | With any new checkpoint, whether or not it has parts of it. | Only with its parts, as today. An idle disk would then never vote. |

No stored format changes. But earlier releases left folders with a name and no record, which rule 3 takes for empty. Such a folder is a voter only if the power failed during a change of voters.

## The model

Its opening comment lists what it checks. In short: nothing confirmed is lost, an attempt that begins can restore, one fault stops nothing, and a refusal is final for a reason.
`tools/check-model seats` takes the five numbers below. Each search was complete, and found no error. CI runs the first.

| machines | ranks | attempts | saves | disk faults | millions of states |
| --- | --- | --- | --- | --- | --- |
| 3 | 2 | 1 | 1 | 1 | 0.19 |
| 3 | 2 | 1 | 1 | 2 | 1.9 |
| 3 | 2 | 1 | 2 | 1 | 2.7 |
| 3 | 2 | 2 | 1 | 1 | 4.8 |
| 3 | 2 | 2 | 1 | 2 | 51 |
| 3 | 2 | 1 | 3 | 0 | 0.07 |
| 3 | 2 | 2 | 2 | 0 | 0.27 |
| 3 | 2 | 3 | 1 | 0 | 0.54 |
| 4 | 3 | 1 | 1 | 1 | 3.3 |
| 5 | 3 | 1 | 1 | 0 | 0.63 |

The decision is also checked in every state for one attempt more. Machines may be away, and ranks move, without limit.
A search of `3 2 2 2 1` was stopped after 48 million states, with no error.

`tools/plant-bugs` has 16 bugs for it, and the model catches each. These are today's rules:

| planted bug | the check that fails |
| --- | --- |
| `only-ranks-disks-become-voters`, `only-ranks-disks-vote-in-a-save`, `voters-shrink-for-any-absence` | One fault stops nothing. |
| `ranks-start-before-the-first-voters-are-recorded` | Likewise. |
| `ranks-are-seated-without-regard-to-parts`, `an-attempt-needs-only-a-majority` | An attempt that begins can restore. |

**Wrong guesses.**
- The model first allowed any number of backups. Two of them were all of a run's two voters, and it began afresh. That is [a limit that no rule can end](../bugs/a-copy-votes-as-its-disk.md), so there is now one backup, and none of an only voter.
- A seal seemed to show every backup. Rule 3 came from asking what a folder with no record would show, and [the code had that bug](../bugs/a-spares-backup-votes-as-its-disk.md).

**Not modelled.** Attempts that overlap, and the right to replace a checkpoint, are only in `disks.pml`. There a record is synced on every disk in reach, so rule 2 must be added to it.
Neither model has shared or merged folders, another run's disk, `--lost-disks`, several nodes on a machine, or a grid in pieces. Here, disks are struck only between saves and attempts, which may have been interrupted, and a checkpoint's parts are written in one step.

## To build it

1. Write the decision, and test it on every arrangement of a few disks. Add each disk's parts to `DiskReport`.
2. Use it in `AttemptGathering::try_to_found()`, and in the gathering of `gridcast run`. Count no attempt as in vain that lacked a disk. That alone ends the attempts that cannot restore.
3. Pass the seats in `AttemptNote`, and let the first map take them as moves. Delete `choose_founders()`, `DiskSteps::require_newest_disk()` and `Votes::unused`.
4. Have launchers do rule 6. Delete the choice of voters in `DiskSteps::claim()`.
5. Have idle machines write each record, and report that to the ranks. Count their disks in `DiskSteps::begin_record_of_parts()`. Then bring in rules 3 and 4 together, which replace `Votes::blank`.

**Still to decide.**
- How ranks hear from idle machines in step 5. Spares are members of no communicator, so it must be through the launchers or the nodes.
- A later restore, after memory has lost a rank and its copy, may need other seats than the job has. A named run can begin its next attempt. `gridcast run` has none.
- A listing shows that a part is there, and not that it is whole. A rank that finds one damaged must tell the next decision.
- A standby that has a needed part must get a place. One that has no place could vote too.
