# A stop at a checkpoint leaves a Python thread waiting

An independent check of [the fix for Python's output](stop-loses-pythons-output.md) found it.

**How it shows.** A model hands lines to a writer thread through a queue, and is stopped at a checkpoint. The writer waits on, whether or not it is the main thread. The ranks are killed after the grace period, the writer's file is empty, and the job exits with 75. Before that fix the file was empty too, but the job ended at once.

**Cause.** `SystemExit` ends only the thread that saves. The main thread is sent one by `Py_AddPendingCall`, which wakes no wait for a lock. Other threads are sent none, and Python waits for them before it ends.

**Fix.** `gridcast/stopping.py` has a watcher, which sends the other threads `SystemExit` once all only wait for each other, and flushes open files until then.

| option | verdict |
| --- | --- |
| Send all threads `SystemExit` at once | A writer would lose the lines that are still queued. |
| Flush and exit after a fixed time | It cuts a slow writer short, and closes no compressed file. |

A thread that polls, or waits in a `SimpleQueue`, looks busy. It gets its `SystemExit` shortly before it would be killed, and each empty `SimpleQueue` then gets an item that raises that too.

**Limit.** Python can wake no thread in a bare lock, a long sleep or a system call. Such a rank is killed after the grace period, with its plain files flushed.

**Cost.** About a second, where threads wait for each other. It reads the local variables of `threading.Condition.wait()`. If a later Python renames those, only the flush remains.

**Tests.** `jobs.AWriterThatWaitsForLines`.

An independent check of this fix found that a main thread which writes a worker's lines is ended before it has written them. It got `SystemExit` at once. It was made a thread like the others, but then [gave unfinished results](stopped-worker-passes-for-finished.md).
Now it goes on only before the worker unwinds (`writes_its_backlog_on_a_busy_main_thread`).

One case is open: a main thread that waits for the worker's `finally` before it writes (`writes_its_backlog_on_the_main_thread`). Nothing tells that from one that waits there to write the final result, and a wrong result is worse.
Both are `event.wait()` and then a `print()`, where the worker sets the event in a `finally`. This test needs that wait to return, and `TheMainThreadGivesNoResult.if_it_waits_for_the_workers_finally` needs it not to.
To go on while some queue has items would not do, since those may be the partial results. A program says which it means by writing its backlog in a `finally`, which runs [after the worker's](main-thread-closes-a-stopped-workers-file.md).

**Since then** that fix has been deleted. [A stop is an outcome](../decisions/surviving-in-other-languages.md) of the calling thread alone.
