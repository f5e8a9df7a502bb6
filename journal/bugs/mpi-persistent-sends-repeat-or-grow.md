# Persistent sends repeated their data, or grew

An independent check of MPI programs found both under `--mpi openmpi`, with exit code 0.

- In 4.1, each later start of an `MPI_Bsend_init` request sent the first data again. `pml cm` leaves its convertor on the old copy.
- In 4.1 and 5, a request that was started before its last message had left sent four or eight times as much, from behind its buffer. `pml cm` then makes a new request, and takes the old one's bytes for a count.
  With threads that struck plain `MPI_Send_init` too: one thread marks the request as complete, and another restarts it before the first has marked it as free.

**Fix.** For `MPI_Bsend_init` the program gets a request to `MPI_PROC_NULL`, and each start makes a fresh `MPI_Bsend`. With threads, a start waits until the thread that last read completions has handled them.
The provider knows that, since Open MPI's threads take turns to read and handle.

A fresh request at every start lost: the handle would change, and programs keep copies of handles. So did [Open MPI's usual path](../decisions/open-mpis-usual-path-over-the-provider.md).

**Tests.** The three of `provider.SideRoads` on persistent sends. The one with threads is a race, and failed in three of four runs without the fix.

**Cost.** Under `MPI_THREAD_MULTIPLE`, a start may wait for another thread. [The same race struck a free](mpi-threads-free-a-send-twice.md).
