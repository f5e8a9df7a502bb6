# The main thread closes a stopped worker's file

**Found by** an independent check of the clients.

**How it showed.** The main thread opened a diary in a `with`, and waited there for an event, or polled the worker. At a stop, the `finally` of the worker got `ValueError: I/O operation on closed file`. The job exited with 75, and after the resume the diary lacked every step before the stop.

**Cause.** Since [an earlier fix](stopped-worker-passes-for-finished.md), the main thread unwinds before the worker does.

**Not fixed.** No fix has been tried.

**Test.** `jobs.AStoppedWorkerWritesItsDiary.to_a_file_that_the_main_thread_has_opened`, a known issue, beside its control.
