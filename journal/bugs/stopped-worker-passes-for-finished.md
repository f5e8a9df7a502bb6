# A stopped worker passes for finished

An independent check of the launcher found it by reading.

**How it showed.** A Python worker was stopped at its second checkpoint. The main thread waited by `concurrent.futures.wait()`, by polling `is_alive()`, or for an event that the worker sets in a `finally`. It then gave that state as the final result, and the job exited with 75. Under `b901ad5f` it gave none.

**Cause.** The main thread now goes on, so that it can write a backlog. It is ended for joining the worker, but not for learning of that end in another way.

**Fix.** The worker stays in `save()` until the main thread has had its `SystemExit`, so there is no end to learn of. Meanwhile the main thread writes its backlog.
To catch each way of waiting was rejected: a flag that a `finally` sets cannot be caught.

A second worker, which was stopped in another call, still passed for finished. It now stays in that call as long (`AStoppedWorkerUnwindsFirst.and_a_second_worker_*`).

**Cost.** A main thread that polls delays the stop by a third of the time to tidy up, which the worker then lacks. One that writes only after the worker's end [loses those lines](stop-leaves-a-python-thread-waiting.md).

**Test.** `jobs.TheMainThreadGivesNoResult.if_it_polls_the_worker` and the two after it, beside their control.

**Since then** that fix has been deleted. [A stop is an outcome](../decisions/surviving-in-other-languages.md) of the calling thread alone.
