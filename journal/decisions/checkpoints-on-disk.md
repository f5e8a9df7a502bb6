# Checkpoints on disk

**The problem.** A power cut or a lost majority lost the job's checkpoint. The ocean kept files of its own, in 220 lines, and one lost disk lost its whole run.
[The manual](../../docs/checkpoints.md#on-disk) has the behaviour, and `checkpoint/disk_steps.hpp` the invariants.

**What others do.** By their guides, SCR caches checkpoints on the nodes with some redundancy, and copies a subset to the parallel file system in the background. VeloC does
that in a process on each node, with a least interval between flushes and a number of versions to keep. We took the levels, the background and the interval.
Both count on a parallel file system for the worst faults, where we may have only local disks, and an old job that still runs behind a cut.

| question | chosen | not taken |
| --- | --- | --- |
| When do the ranks agree that a write is done? | In the next save, by one short sum. `flush()` is for a program that must know. | A `save()` that waits costs the whole write. A communicator on a thread of the library's would have to follow eras, leaving and the simulator. |
| What is written? | The two images that a rank holds anyway. Nothing more crosses the network, and nothing is copied. | One copy in a shared folder halves its load, but needs a second protocol, and leaves a damaged part with no copy. |
| A slow disk | Saves are skipped on disk. The thread keeps its buffers, and the next save but one allocates others. | Waiting would put the disk's worst moment into the model's clock. |
| Who writes a shared folder's record? | Every rank that finds it missing. | One steward for each disk's name leaves a cloned disk with stale records, from which a job could go back silently. |
| Two jobs on one run | Each syncs its own file and then looks for the other's. | Locks do not span local disks, and outlive their owners on some shared ones. |
| The set of disks changes | A record with both sets, and then one with the new. | Checking a disk's own older records lets a disk that returns after a long time veto for ever. Keeping the old set for good fails on the next single loss. |
| Two disks, and one is lost | [The senior goes on](../bugs/one-lost-disk-of-two-strands-a-run.md). The other stops until it is given `lost-disks`. | Either half could go on alone, each with a new disk, and one would go back past the other's checkpoint. |
| A new job's first act | It records the checkpoint that it has loaded again, as its own. | Otherwise it may not remove its predecessors' half-written ones, and a job that keeps crashing fills the disk. |
| An incomplete checkpoint | `refused` | `no_checkpoint` sends the documented loop to `start_over()`. That was the ocean's old bug. |

**A wrong guess.** The first version began to write as soon as a save had succeeded. But a draft became the checkpoint only at the start of the next call, so it
wrote the one before, or nothing. The first test showed it. An independent check found two more. A rank removed a half-written checkpoint as soon as
its step was refused, but inside a batch it may be alone in that, and the others' writes then failed. And after a stop at a checkpoint, the first rank's exit had the launcher end the rest.

**Checking.** `tests/storage` stands in for `fsync`, and keeps what POSIX promises and no more. Before each one it takes two images of the disks: one with only what
was synced, and one where each other change has survived by chance. A new job must restore each, often with one disk removed. This protocol has no Spin model.
Of four planted bugs, one at first went uncaught: no look for a claim after the record. The rival job in the test had always removed the record's draft by then. It now has a test of its own.
The reader took 921,587 fuzzed inputs without a finding.

**Speed.** `time-saves 256` on 2x2, with one disk, on a busy 32-core machine. The first version's flush took 1.15 to 1.55 s, where a plain synced write of as many bytes took 0.44 to 0.60 s.
It made each checksum before it wrote, the disk stood idle until `fsync`, and one rank removed all the old files, which took each of four 0.11 s. Now writing begins first, in pieces
that start for the disk at once, and each rank removes its own. These changes were not timed apart.

**For named runs.** The run's name, the claims and the sets of disks are already stored. A run's command and its ending belong in `run-NAME`, which is now empty.
Creating it would then be an act of its own, which ends the case of unmounted disks that look like a new run.

## The removal in a flush

A quarter of a flush's time goes on removing the last checkpoint. Four threads each wrote 512 MiB on an idle machine, and these are the medians of five:

| way of writing | write | removal |
| --- | --- | --- |
| Plain, and then `fsync` | 0.54 s | 0.16 s |
| **In pieces that start for the disk at once**, as we do | 0.44 s | 0.17 s |
| Likewise, dropping old pieces from the page cache meanwhile | 0.50 s | 0.16 s |
| Likewise, dropping them before the `fsync` | 0.42 s | 0.15 s |
| `O_DIRECT` | 1.03 s | 0.19 s |

So the guess that the page cache makes removals slow was wrong. A flush that begins a write itself now leaves the removal to the background. **That gained nothing in `time-saves`**, whose write begins in the save before:
such a flush still waits, since it does not know yet that no other write is due. Ending that wait too should give about 1.1, and has not been tried.
A plain write's time over a flush's is 0.78 to 0.84 in six rounds, with a median of 0.81. Three first rounds gave 0.81 to 0.92, and are left out, since an earlier removal may have run beside their plain write.
