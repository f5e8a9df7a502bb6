# `./ocean : ./atmos` ran only the ocean

An independent check of MPI programs found it. `mpirun` takes `:` to begin another program, and `--mpi` passed it and all that follows to the first as arguments.

**Fix.** A command with that word is refused, with the way to run several programs. **Test.** `jobs.AnMpiJob.of_two_programs_as_mpirun_takes_them_is_refused`.
