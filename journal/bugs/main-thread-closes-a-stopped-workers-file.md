# The main thread closes a stopped worker's file

**Found by** an independent check of the clients.

**How it showed.** The main thread opened a diary in a `with`, and waited there for an event, or polled the worker. At a stop, the `finally` of the worker got `ValueError: I/O operation on closed file`. The job exited with 75, and after the resume the diary lacked every step before the stop.

**Cause.** Since [an earlier fix](stopped-worker-passes-for-finished.md), the main thread unwound before the worker did.

**Fix.** The main thread, and any that joins the worker, stands still while the worker unwinds. It is sent its `SystemExit` first, as before.
But a thread must make that exception from its class before it can run a handler, and the class waits there for the worker.
A pool's thread never ends, so the wait is for the outermost function of the program's on that thread.
Workers that are stopped in other calls are waited for too, even if the main thread saves.

| option | verdict |
| --- | --- |
| End the worker, and only then send the exception | The main thread sees that end, and gives an unfinished result. |
| Hold every thread | A worker's `finally` could not hand its last lines to a writer, and join that. |
| Hold it with no limit | The worker may need a lock that the main thread holds, or wait for its `finally`. So it goes on once all only wait for each other, or when the time to tidy up is over. |

**Cost.** Up to half a second. A worker whose `finally` needs a bare lock of the main thread's waits until that time is over, and has only the rest of the grace period, 3 s by default.

**Tests.** `jobs.AStoppedWorkerWritesItsDiary.to_a_file_that_the_main_thread_has_opened`, beside its control, and `jobs.AStoppedWorkerUnwindsFirst`.

**Since then** that fix has been deleted. [A stop is an outcome](../decisions/surviving-in-other-languages.md) of the calling thread alone.
