# A named run whose program chooses memory begins afresh

An independent check of the operator's tools found it. A program gave `join()` the setting `checkpoints = memory`. Its `flush()` succeeded, and the
next attempt began at step 0 with no warning.

By reading, `checkpoint_settings_of()` returns before it has looked for the attempt's note.

**Fix.** `join()` refuses that setting in a named run, and says why. It costs nothing.

**Test.** `jobs.TheProgramsOwnSettings`.
