# Output that reached `ulimit -f` killed the job

**How it showed.** An independent tester's job ended with 153, though a write that fails is to end nothing.

**Cause.** The kernel sends SIGXFSZ for such a write.

**Fix.** The `gridcast` command ignores that signal, so the write fails as on a full disk: the launcher says so, goes on, and exits with 1. A user's ranks still begin with the default.

**Test.** `jobs.WhatALauncherInherits.output_that_reaches_the_limit_on_files_does_not_end_the_job`.

**Cost.** None.

**Checked.** An independent tester reran the case, and had the event log and `--help` reach the limit too. Each said so, and exited with 1.
