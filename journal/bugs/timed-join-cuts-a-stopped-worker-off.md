# A timed join cuts a stopped worker off

**Found by** an independent check of the clients.

**How it showed.** The main thread waited by `while worker.is_alive(): worker.join(0.1)`. After a stop at a checkpoint and a resume, the diary had 20 of its 30 steps. Nothing was logged.

**Cause.** By reading, the `SystemExit` that `stopping.py` sends arrives inside `Thread._wait_for_tstate_lock()`. Python 3.11 then releases the lock of the living worker, and marks it as ended. So nothing waits for its `finally`.

**Not fixed.** No fix has been tried.

**Test.** `jobs.AStoppedWorkerWritesItsDiary.if_the_main_thread_joins_it_with_a_timeout`, a known issue, beside its control.
