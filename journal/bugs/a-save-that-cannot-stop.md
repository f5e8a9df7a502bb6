# A save that cannot stop fails, though it stands

**Open.** `jobs.StoppingAtACheckpoint.a_save_that_cannot_stop_says_truly_which_checkpoint_stands` is expected to fail.

An independent check found it in `steps-resumed-91400`. A save that is asked to stop first confirms the checkpoint in memory, and then flushes. If the flush fails, `CheckpointSteps::stop()`
returns that failure as the save's. But the manual says that the last checkpoint stands after a failed save. Nothing is lost, and all ranks restore the same whole checkpoint.

Returning the copy's success is not enough: the flush's failure may be the one `membership_changed` that names who left, or the only word of a bad disk. It would have to be kept for the next call.
That was not built.
