# A death in a batch was first shown as a refusal

**Found by** an independent check of the clients. Ctrl-C on one machine, or one rank's exception, inside a Python batch gave the others `Refused`. `survive()` let that out, and the job ended despite its spares.
A C++ exception did the same, and so did freeing the communicator in C or Fortran before an exit.

**Cause.** Whatever unwound the batch told the node at once, long before the process ended.

**Fix.** The end of a batch that was dropped stays with the rank until it shows that it goes on: by its next call, a wait, or by leaving. A timer would have been a guess at how long dying takes.
An explicit `abandon()` is a call, and a batch that has failed already is no refusal, so both go at once.

**Left.** It also goes at once if another of the rank's threads is waiting in a call, which may need the others to get past the batch. And a destructor or a `finally` that makes a call sends it.
In both cases a rank that dies and one that goes on have done the same so far.

**Tests.** `jobs.ARankThatLeavesABatch.*`, of which one is the known issue, and `jobs.AnEndedLifeInFortran.is_no_refusal_if_the_rank_dies_in_a_batch`.

**Cost.** If a rank catches the exception and computes, the others wait for it in that batch, and not in their next call.
