# A stop meets a Python model on an executor's thread

**Found by** an independent check of the order in which Python's threads end.

**How it showed.** Under `asyncio.run(asyncio.to_thread(model))`, the main thread's `finally` never ran, and the rank was killed after the grace period, in 4 of 4 runs.
In a pool of one thread, the task behind the stopped model ran, and wrote that the model had finished. So did a third thread that was in `concurrent.futures.wait()`. At `b901ad5f` those programs wrote nothing.

**Cause.** A loop that closes starts a thread to join its pool. That thread got `SystemExit` for joining the saver, so it never told the loop. The first guess, that the main thread's exception spoils the loop, was wrong.
A pool catches its task's `SystemExit`, and goes on.

**Fix.** What is stopped is the program's own work that waits for the worker. The loop's thread is none of that, and is left alone. A queued task is, if all threads of its pool are stopped, and so it is cancelled.

| option | verdict |
| --- | --- |
| Shut the pool down | A `finally` could submit nothing, and another thread's backlog would be lost. |
| Spare every thread that starts after the stop | One of the program's could then join the worker, and take its work for done. |

**Limit.** `concurrent.futures.wait()` still returns on a third thread, as it does after any exception. The future holds the `SystemExit`.

**Cost.** A model that queues its output behind itself, in a pool of one thread, must submit it in a `finally`. The fix reads private names of `asyncio` and `concurrent.futures`.

**Tests.** `jobs.AStoppedExecutor.*`.

**Since then** that fix has been deleted. [A stop is an outcome](../decisions/surviving-in-other-languages.md) of the calling thread alone.
