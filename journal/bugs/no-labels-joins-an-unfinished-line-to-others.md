# `--no-labels` joined an unfinished line to other output

**How it showed.** An independent tester's two tasks of `mpirun` each printed `12` with no newline, and the output was `1212`. In a log of both streams, such a line ran into the launcher's next message.

**Cause.** [An earlier fix](no-labels-adds-a-last-newline.md) held the newline back until more output followed, but saw only its own launcher's standard output.

**Fix.** It is held back only if the launcher is no task of `mpirun` or `srun`, and its two streams are different files.

**Tests.** `jobs.UnlabelledOutput.unless_the_launchers_own_lines_go_to_the_same_place` and `or_those_of_other_tasks`.

**Cost.** In those two cases the output gains a last newline, as it did before, and as docs/cluster.md says.
