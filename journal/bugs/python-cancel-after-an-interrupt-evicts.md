# In Python, a `cancel()` after an interrupted wait evicted the node

**Found by** an independent check of the clients, whose program timed a receive out with an alarm.

**Cause.** An interrupted wait marks its request, since the program may have missed its outcome, and dropping it then ends the incarnation. `cancel()` left the mark.

**Fix.** A successful `cancel()` is an outcome, and clears it. It costs nothing.

**Test.** `jobs.Messages.may_be_cancelled_after_an_interrupted_wait_in_python`.
