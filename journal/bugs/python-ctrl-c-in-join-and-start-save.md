# Python mishandled Ctrl-C late in `join()`, and in `save(wait=False)`

**Found by** an independent check of the bindings.

**How it showed.** After an interrupt in the last 100 ms of `join()`, the next `join()` left the job, and the others got `Mismatch`. And on disk, `save(state, wait=False)`
ignored every signal while it waited for a late rank.

**Cause.** The first is [the missing last look for signals](python-ctrl-c-at-a-batchs-end.md): the handler ran once the world had been handed over, and its exception dropped it.
The second was called directly, since a request was thought never to wait.

**Fix.** The package keeps a world until `join()` has returned it. `start_save()` runs as a blocking save does, beside a thread that watches for signals.

**Cost.** Each `save(wait=False)` starts a thread.

**Tests.** `LateInterrupts.a_join_that_is_interrupted_at_its_end_is_taken_up` and `ctrl_c_ends_the_wait_of_a_request_to_save`.
