# A deadline defeats a stop at a checkpoint

An independent check of the operator's tools found it. The world had a deadline, and one disk lagged by more. Ordinary saves do not wait for disks,
and went well. After the stop signal the job ran on, or failed with `deadline_missed`.

By reading, `CheckpointSteps::stop()` flushes under the program's deadline. Each later save has a new checkpoint to write, and misses it again.

**Fix.** A stop's flush has no deadline. So a hung disk now holds that save for up to `disk-timeout`.

**Test.** `jobs.AStopOnASlowDisk`.
