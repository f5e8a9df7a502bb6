# A stop closes a busy writer's file

**Found** by looking for [the same mistake](main-thread-closes-a-stopped-workers-file.md) elsewhere.

**How it showed.** Python's main thread opened a diary in a `with`, and a writer thread was behind with its lines at a stop. The diary was closed under it, and the job exited with 75 without those lines.

**Cause.** Only the main thread was given time for its backlog before anything unwound.

**Fix.** Whichever thread saves stays in `save()` until all others are idle, daemons too, or for a third of the time to tidy up.

**Cost.** A thread that polls, sleeps or waits in a system call looks busy. It delays the stop by that third, 9 s by default, which the saver's `finally` then lacks.

**Limit.** A longer backlog is written only if the writer is no daemon and opens its own file, or if the file's owner waits for it in a `finally`.

**Tests.** The two of `jobs.AStoppedWorkerUnwindsFirst` with a backlog.

**Since then** that fix has been deleted. [A stop is an outcome](../decisions/surviving-in-other-languages.md) of the calling thread alone.
