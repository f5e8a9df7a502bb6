# The documents did not say that a reader who leaves ends the job

**How it showed.** An independent tester closed the pipe that `gridcast run` wrote to. The job ended with SIGPIPE, though cluster.md said that it goes on if a write fails.

**Cause.** That sentence was written for a full disk, and said too much. The end by SIGPIPE is meant, and is as at `24e4f93`: `gridcast run ... | head` must not run for days.

**Fix.** Only the document changed. It now says how to have the job go on instead, which is to ignore the signal.

**Test.** `jobs.Readers.a_reader_who_leaves_ends_the_job`, and `a_reader_who_leaves_ends_nothing_if_sigpipe_is_ignored`.

**Cost.** None.
