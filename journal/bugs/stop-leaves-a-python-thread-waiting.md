# A stop at a checkpoint leaves a Python thread waiting

Open. An independent check of [the fix for Python's output](stop-loses-pythons-output.md) found it.

**How it shows.** A model hands lines to a writer thread through a queue, and is stopped at a checkpoint. The writer waits on, whether or not it is the main thread. The ranks are killed after the grace period, the writer's file is empty, and the job exits with 75. Before that fix the file was empty too, but the job ended at once.

**Cause.** `SystemExit` ends only the thread that saves. The main thread is sent one by `Py_AddPendingCall`, which wakes no wait for a lock. Other threads are sent none, and Python waits for them before it ends.

**Tests.** `jobs.AWriterThatWaitsForLines.closes_its_file_on_the_main_thread` and `closes_its_file_on_another_thread` are expected to fail.
