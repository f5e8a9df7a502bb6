# A timed join cuts a stopped worker off

**Found by** an independent check of the clients.

**How it showed.** The main thread waited by `while worker.is_alive(): worker.join(0.1)`. After a stop at a checkpoint and a resume, the diary had 20 of its 30 steps. Nothing was logged.

**Cause.** The `SystemExit` that `stopping.py` sends arrives inside `Thread._wait_for_tstate_lock()`. Python 3.11 then releases the lock of the living worker, and marks it as ended. So nothing waits for its `finally`.

**Fix.** That exception [takes effect only after the worker has unwound](main-thread-closes-a-stopped-workers-file.md).
A timed join of any other thread was spoilt in the same way. So the exit now waits by `threading.enumerate()`, from which only a thread itself takes its entry.

**Limit.** A second `join()` of that other thread, in the main thread's `finally`, still returns at once, as it does after Ctrl-C.

**Tests.** `jobs.AStoppedWorkerWritesItsDiary.if_the_main_thread_joins_it_with_a_timeout`, beside its control, and `jobs.AStoppedWorkerUnwindsFirst.and_the_exit_awaits_*`.

**Since then** that fix has been deleted. [A stop is an outcome](../decisions/surviving-in-other-languages.md) of the calling thread alone.
