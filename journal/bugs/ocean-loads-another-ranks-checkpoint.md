# The ocean loaded another rank's checkpoint as its own

**How it showed.** An independent tester put one rank's file in another's place, as a mistaken restore would. The job went on to a wrong sea, and exited with 0.

**Cause.** Nothing in a checkpoint said whose it was.

**Fix.** The digest covers the rank. A whole file of another rank is an objection, so it is neither loaded nor overwritten.

**Test.** `jobs.OceanFiles.another_ranks_checkpoint_is_neither_loaded_nor_overwritten`. Without the fix the job exits with 0.

**Cost.** The format changed. Older files are still read, and must be taken on trust, since they name no rank. Older versions take the new files for damaged.

**Checked.** An independent tester swapped two ranks' files, and the job refused with 2. Going on from files of the older format, and three runs under random kills, all gave the same bits.
