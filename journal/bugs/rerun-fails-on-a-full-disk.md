# With a full temporary folder, running the command again brought no ranks back

**How it showed.** An independent tester filled it, killed a machine's ranks, and ran the command there again. That exited with 1: it could not copy the key.

**Cause.** It looked for the earlier launcher only on finding its ports taken, which comes after it has made a folder of its own.

**Fix.** It looks for that launcher whatever has kept it from starting. Asking it needs only an empty file.

**Test.** `jobs.FullTemporaryFolder.the_command_that_is_run_again_brings_ranks_back`.

**Cost.** None. A folder that cannot take even an empty file still passes on no request.

**Checked.** An independent tester reran the case on a full file system, and the job ended well.
