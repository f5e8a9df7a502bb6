# `--no-labels` added a last newline

**How it showed.** An independent tester sent a rank's binary output to a file. The file was one byte too long, and the job exited with 0.

**Cause.** A process's unfinished last line was passed on as a whole one.

**Fix.** Under `--no-labels`, standard output gets that newline only if more output follows. Standard error still gets it, since the launcher's own messages go there.

**Test.** `jobs.UnlabelledOutput.gains_no_last_newline`.

**Cost.** Where the tasks of `mpirun` or `srun`, or both streams, write to one place, [the newline is still added](no-labels-joins-an-unfinished-line-to-others.md).
