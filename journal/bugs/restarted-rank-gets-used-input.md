# A restarted rank 0 got input that was already used up

**How it showed.** An independent tester noticed it. The program began again, and its input did not.

**Cause.** All of the rank's processes share the launcher's standard input, and its position.

**Fix.** If that is a file, a restart puts it back to where it stood at first. A pipe was [mended later](rank-0-loses-its-input.md).

**Test.** `jobs.Restarts.a_restarted_rank_0_reads_its_input_file_again`.

**Cost.** None.

**Checked.** An independent tester gave it a file whose first line the shell had read. Both of the rank's lives got all the rest.
