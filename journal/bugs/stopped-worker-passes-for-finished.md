# A stopped worker passes for finished

An independent check of the launcher found it by reading. It is open.

**How it showed.** A Python worker was stopped at its second checkpoint. The main thread waited by `concurrent.futures.wait()`, by polling `is_alive()`, or for an event that the worker sets in a `finally`. It then gave that state as the final result, and the job exited with 75. Under `b901ad5f` it gave none.

**Cause.** The main thread now goes on, so that it can write a backlog. It is ended for joining the worker, but not for learning of that end in another way.

**Test.** `jobs.TheMainThreadGivesNoResult.if_it_polls_the_worker` and the one after it, beside their control.
