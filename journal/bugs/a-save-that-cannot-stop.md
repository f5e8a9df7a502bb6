# A save that cannot stop fails, though it stands

**Fixed.** `jobs.StoppingAtACheckpoint.a_save_that_cannot_stop_says_truly_which_checkpoint_stands` failed before, with "confirmed 1, restored 2".

An independent check found it in `steps-resumed-91400`. A save that is asked to stop first confirms the checkpoint in memory, and then flushes. If the flush fails, `CheckpointSteps::stop()`
returned that failure as the save's. But the manual says that the last checkpoint stands after a failed save. Nothing is lost, and all ranks restore the same whole checkpoint.

The save now returns its success. After a death every later call fails with `restore_needed` anyway. A refusal may be the only word of a bad disk, so it is kept, and refuses the next save or flush
before that has changed anything. A deadline that only the flush missed is not reported.
