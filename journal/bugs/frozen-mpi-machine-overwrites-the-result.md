# A frozen machine woke, and wrote over a later attempt's files

**Found by.** An independent check of the known limits. The manual had it as an assumption.

**How it showed.** A machine of a named MPI run froze at step 3. Spares finished step 12. Then it woke, and its rank wrote step 3 over the result, with code 0.
In the simulator, two whole attempts had also computed at once, and only a wait of 7 s stood against that.

**Cause.** A model's files are its own, so no claim fences them. Only the launcher killed old ranks, and it was frozen too, or waited for a disk.

**Fix.** [A lease](../decisions/fencing-mpi-ranks.md), at whose end the kernel kills the ranks' process groups. An attempt that lacks a machine is prepared only after that.

**Tests.** `jobs.ANamedMpiRun.has_no_process_of_a_frozen_machines_ranks_left_when_its_next_attempt_begins`, `model.NoRankOutlivesItsMpiAttempt.*`, and four scenes.
All of the launchers' schedules with `--mpi` now check that no earlier rank lives when an attempt is prepared, even a paused one.

**Cost.** A job on several machines that is suspended whole for over 6 s, or whose launcher alone is, goes back to its restart files. After a lost machine, the next attempt is prepared no sooner than 7 s after the last has ended.
