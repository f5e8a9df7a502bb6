# A named run whose program chooses memory begins afresh

**Open.** `jobs.TheProgramsOwnSettings` shows it.

An independent check of the operator's tools found it. A program gave `join()` the setting `checkpoints = memory`. Its `flush()` succeeded, and the
next attempt began at step 0 with no warning.

By reading, `checkpoint_settings_of()` returns before it has looked for the attempt's note.
