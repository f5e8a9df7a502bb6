# A row's sum inside a failed batch hangs the job

**Found by** an independent check of the bindings.

**How it showed.** A batch of the world had an exchange, and then a sum along the row, in a job without checkpoints. A node of the other row died. One rank skipped the sum and redid the batch, while its row waited in the sum.

**Cause.** Ranks get different distances in a batch that fails, and the row's call is no part of it. Only a restore brings other communicators back in step.

**Fix.** A recovery fails a call that waits for a rank which has skipped it. The ranks have then used up different numbers, so the next such call is preceded by barriers until one succeeds (`client/inner_calls.hpp`).
That also keeps a newcomer's call from matching one of the batch that its coming failed. Python's `with` passes a row's change of members on to the batch, as Fortran did.

| weighed | verdict |
| --- | --- |
| Refuse such calls | It ends programs that work. |
| Fail all of them with the batch | A program that repeats a row's call until it succeeds would spin. |
| Have numbers jump, as in an era | Ranks share no count to jump to: a newcomer does not know how many batches have failed. |

**Cost.** One barrier on each such communicator after a failed batch. A skipped call costs a recovery and 0.3 s. In a job that has split, an abandoned batch whose other ranks are slow costs recoveries too, at doubling gaps of up to 10 s.
At first `start()` waited for the barrier without limit. An independent check hung a ring whose ranks started requests on two communicators in different orders. It now waits for 1 s, and the request then stands behind the barrier.

**Not mended.** Calls that another thread makes, and calls on a communicator with ranks outside the batch.
A worker's call inside a batch looks just like that of a thread which has nothing to do with the batch, and whose peer is only slow. To refuse it would put such threads a call apart.
Only the program can say which it is, by a call that would have to be added to all four languages. That is the claim, which was built later.
To fail an unclaimed call that is open when the batch fails does not help either. Its number then fails for the ranks that skipped it, in their next try of the batch, which fails that try in turn, for ever.

**Test.** `engine.InnerCalls.*`, `jobs.TheManualsLoops*` and `jobs.AModelOutlivesADeath.with_a_rows_sum_inside_a_batch`.
