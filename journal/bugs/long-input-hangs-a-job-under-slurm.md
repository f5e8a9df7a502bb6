# A long input hung a job under Slurm

**How it showed.** An independent check of the launcher gave a job on two machines 20 MB. Rank 0 got 5.8 MB, and waited for ever.

**Cause.** `srun` sends the input to every task, and stops once one does not read. A launcher without rank 0 never did.

**Fix.** A launcher among a scheduler's tasks reads its pipe whenever no rank does, and [keeps it](rank-0-loses-its-input.md).
`srun --input=0` would have mended only our scripts, and left a spare on another machine without the input.

**Test.** `jobs.InputUnderSlurm.comes_whole_though_srun_sends_it_to_every_task`.

**Cost.** Every task keeps the input in memory, up to the same limit as rank 0's launcher.
