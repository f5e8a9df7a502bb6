# Older checkpoints, the archive, and another grid

**The problem.** Three ordinary events ended a run for good. A model that blew up saved its NaNs over the only checkpoint. Two neighbouring machines took both copies of a rank.
And a lab that had lost a rack could not go on with the rest. `storage/kept_checkpoints.hpp`, `archive.hpp` and `going_back.hpp` have the rules.

The live checkpoint's records, votes and phases are as they were. All that is new lies beside them, and no attempt reads it unasked. The rejected options below were not built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How is one kept? | Hard links to its parts, in a folder of its own. That writes no state, and earlier releases pass over the name. | Records that list several checkpoints change the format and both models. Renaming it in place of its removal races with ranks that share the disk and remove their own parts. |
| When are the links made? | With the parts, before any record. | After the confirmation. A power cut then leaves a checkpoint that some disks list and others lack, and it pushes a whole one out. |
| Who chooses it? | All ranks, in the poll that they make anyway. It is due unless some disk has a recent one. | Each disk by itself. A new disk would keep other checkpoints than the rest. |
| How many by default? | Two, an hour apart, so the older is one to two hours old. | One. It is seconds old just after it is replaced, which is when it may be bad. |
| A full disk | Kept ones go, oldest first, when less than a checkpoint is free, or a write lacks room. That holds for any `keep`. | Only the second, which [failed the program's own writes](../measurements/a-check-of-kept-checkpoints.md). Only the first: quotas and other users' writes do not show there. |
| Who copies to the archive? | Each rank its own part, on another thread, from a file that it holds open. The rank that finds all parts renames the folder. | A phase of the protocol: a hung archive would stop confirmations. Launchers: they do not know which copy of a part is whose to send. |
| Going back on the run's own disks | `create` writes one more record for the *last* attempt, which names the older checkpoint. | A record of a new attempt. A disk that was away until the run had gone on could outrank that attempt, and take the run back days later. |
| Going on from a folder | A new run in a new folder, with the parts copied to one disk. Its first restore hands them out, as after a merge. | The same run. Disks that come back would hold newer records of it, and the disks that the command never saw would drop their newer checkpoint. |
| The program's label | A part named `label`, or else the first single numbers in the state. | A new call in four languages. The checkpoints that exist would have none. |
| Another grid | The setting `any-grid`, which a program gives to `join()`. | Comparing each rank's neighbours. A record has only a checksum of the homes. So a change of `wrap` alone is not seen, as before. |
| Another number of ranks | The program reads old parts by name. | Redistributing in the library, which does not know what the bytes mean. |

## Checking

`kept.pml` with five saves and three power cuts has 228,377 states, and `archive.pml` with two rounds at once has 129,761. They find all of their six and four planted bugs.
`kept.pml` leaves out giving way for room, a disk that is away, and a `create` that reaches only some disks. `archive.pml` has no unsynced writes.
`storage.PowerCuts.*` cuts the power before every sync of keeping, archiving, going back, and copying out and in.

**A wrong guess.** A checkpoint's age was first its files' time, and nothing touched kept files. The test of scratch purges failed, and rightly: a purge would have taken a held checkpoint.
They are now touched twice a day, and the description has the age.

**Three more, found by reading the code.** On a full disk, the claim of `create --source` made room by removing the oldest kept checkpoint, which might be the source. It is now held before any write.
With the newest record damaged, a copy or a reader took the newest *kept* one unasked, and is now refused. And an archive that the machines did not share stayed partial in silence.

`jobs.TheOcean.outlives_*` plays all three events on five launchers over loopback, in 14 s, and ends with the bits of one undisturbed rank.

## What it costs

`workloads/replay.toml` with no fault and no spares, on 2x4 with one rank a node, `every = 1` and eight timesteps, by `gridcast bench --checkpoints disk`. Links were emulated at 125 MB/s, and each rank saved 64 MB.
It had 8 cores of a busy machine, and one ext4 disk for both folders. Every checkpoint on disk was kept and archived, which is some 250 times as often as by default. The runs alternated.

| flags | mean timestep of each run | slowest timestep |
| --- | --- | --- |
| `--keep 0` | 4.949, 4.982, 4.967 s | 5.047 s |
| `--keep-interval 0s --archive a --archive-interval 0s` | 4.935, 4.967, 4.953 s | 5.011 s |

So the cost is below the 0.7% by which runs differ, where the aim was 2%. Keeping was not timed apart from archiving. **The target's 16,384 ranks were not timed**, nor an archive that is reached over the grid's own links.

## Limits

- Nothing sends parts between machines outside a job. With local disks, a copy needs all of them in reach, or the command on each machine.
- A run that begins from a folder has the whole checkpoint on one disk until its first restore.
- A round of the archive starts with a confirmation, and a job that ends waits only 5 s for it.
