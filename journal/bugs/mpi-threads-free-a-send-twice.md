# With threads, Open MPI freed a send's request twice

I found it when the control of another bug's script crashed: four threads, `MPI_Isend` and `MPI_Test`, under `--mpi openmpi`. A small program then crashed 0.4.0 in two runs of four, within 10 s.

**Cause**, by reading. The thread that completes a send marks it as complete, then as done with, and then frees it if the program has. The program's thread can free it between the last two steps, and both return it to the pool.

**Fix.** Under `MPI_THREAD_MULTIPLE` the drop-in replaces each send request's own function to free it. That waits until no other thread handles completions, and the provider hands none out meanwhile.
Mending `MPI_Test` and the like lost, since they free the request in the call that sees it complete.

**Test.** `provider.SideRoads.a_thread_may_free_a_send_that_another_has_just_completed`. It is a race, and fails only in some runs without the fix.

**Cost.** A loop of nothing but such sends took 8.6 s for 5.8, in one run each on a busy machine. Programs without that thread level pay nothing.
