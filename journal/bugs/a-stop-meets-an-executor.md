# A stop meets a Python model on an executor's thread

**Found by** an independent check of the order in which Python's threads end.

**How it showed.** Under `asyncio.run(asyncio.to_thread(model))`, the main thread's `finally` never ran, and the rank was killed after the grace period, in 4 of 4 runs.
In a pool of one thread, the task behind the stopped model ran, and wrote that the model had finished. So did a third thread that was in `concurrent.futures.wait()`. At `b901ad5f` those programs wrote nothing.

**Cause**, as read. The main thread hangs in `Runner.close()`, probably since the `SystemExit` that it is sent spoils the event loop. A pool catches its task's `SystemExit`, and goes on.

**Fix.** None has been tried.

**Test.** `jobs.AStoppedExecutor.*`, which are expected to fail.
