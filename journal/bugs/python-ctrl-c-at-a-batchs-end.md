# In Python, Ctrl-C at a batch's end put a rank out of step

**Found by** an independent check of the bindings.

**How it showed.** A rank was interrupted while it waited at the end of `with world.batch():`. The batch succeeded on the others, and the rank was not evicted. It did the step again,
and sums of two different steps succeeded.

**Cause.** A native wait looked for signals before each slice of 100 ms, but not after the last. The handler then ran in `Batch.__exit__`, which lacked the guard of every other call.
A request had the same hole: after an interrupted `wait()`, dropping it evicted the rank only if the call had not finished meanwhile.

**Fix.** Every wait looks for signals after its last slice too. Both ends of the `with` are native, so no handler runs inside them but in that wait. A request whose wait was
interrupted counts as open until it has given its outcome.

What is left is Python's own: a signal in the microseconds after the last look raises just after the call, as it can after any statement.

**Cost.** None that was measured. A rank that is interrupted in a wait's last 100 ms is now evicted, as one that is interrupted earlier always was.

**Tests.** `LateInterrupts.ctrl_c_at_a_batchs_end_evicts_the_rank` and `a_request_that_is_dropped_after_an_interrupted_wait_evicts_the_rank`.
