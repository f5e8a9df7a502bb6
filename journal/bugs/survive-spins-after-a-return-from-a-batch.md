# `survive()` spun after C's `work` returned from inside a batch

**Found by** two independent checks, of the clients and of the record. The manual says to return the first failure at once. If that was inside a batch, the survivors each burnt a core for ever. Fortran's `begin_batch()` did the same.

**Cause.** The restore became a call of the failed batch, gave `restore_needed` at once, and was repeated.

**Fix.** After `restore_needed`, both loops abandon the batches that their thread has left open, latest first, as a C++ exception or return does. It costs nothing otherwise.

**Tests.** `jobs.AnEndedLife.lets_the_work_of_c_return_from_batches_with_a_receive_open` and `jobs.AnEndedLifeInFortran.lets_its_work_return_from_a_batch`.
