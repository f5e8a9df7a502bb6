# A passing read error cost the ocean every rank's checkpoints

**How it showed.** An independent tester had one rank's reads of its intact checkpoints fail with `EIO`. The job started from step 0 without a word, and overwrote the checkpoints of all ranks.

**Cause.** [An earlier fix](ocean-overwrites-checkpoints.md) asked only whether the file might be read. Any other failure to open or read it counted as damage.

**Fix.** Each file is read once for each attempt, and any error but its absence is an objection. The job then ends with 2 before anything is written.

**Test.** `jobs.OceanFiles.a_read_error_is_not_taken_for_damage`. Without the fix the job goes back to an earlier step.

**Cost.** A checkpoint on a bad sector stops the job until somebody moves it away.

**Checked.** An independent tester reran the case, and the job refused. A file that was cut short still counted as damaged, and the job went back one checkpoint.
