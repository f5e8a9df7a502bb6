# A program without the drop-in got the drop-in's numbers

**Found by** an independent check of a site's use. Open MPI gives `-x LD_PRELOAD` only to a job's first program. The second's first `MPI_Allreduce` gave 213 for 8.

**Cause.** In `MPI_Init`, the drop-in compared its settings by collectives on the program's own world.

**Fix.** First comes a roll call through MPI's name service (`roll_call.hpp`). A rank whose name is missing after 20 s is named, and the job ends with 2.

These lost, by reading:
- A duplicate of the world. Making it pairs off with the other program's first `MPI_Comm_dup`.
- A message with a rare tag, which `MPI_ANY_TAG` receives.
- PMIx's store. Open MPI may carry a private copy of that library.

**Test.** `OtherPrograms.a_second_program_without_the_drop_in_is_named_and_gets_no_result`, under both hosts.

**Cost.** Each rank publishes one name and looks up three. One that is stopped for 20 s just as the host's `MPI_Init` returns ends the job.
