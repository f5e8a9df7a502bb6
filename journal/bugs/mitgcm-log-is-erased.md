# Each restart erased MITgcm's log

**Found by.** An independent check by a user's steps.

**How it showed.** 33 of 72 monitor records were left in `STDOUT.0000`.

**Cause.** The model makes that file anew. It also writes its state over the snapshots of the step at which it starts.

**Fix.** Logs move to a folder for each attempt. That step's snapshots are put back, and those that only the restart wrote are taken away. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.files_of_others_stay_and_logs_and_earlier_output_are_kept`.

**Cost.** A copy of one step's output at each restart.
