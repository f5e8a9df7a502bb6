# Under --mpi, two builds were summed

Two independent checks, of the launcher and of the manual as a lab would follow it, found it. An upgrade of a model's library had missed one machine, and a sum was 202 where either build gives 400 or 4.

**Cause.** Spares run another program, so the launcher turned the nodes' comparison off for all. Launchers compare only the executable that the command names.

**Fix.** The provider compares all ranks' builds in `MPI_Init`, by the digests that `join()` uses: the executable, its scripts, and the libraries that it has linked or opened (`runtime/compared_builds.cpp`).
Exempting only the spares in the handshake lost: nodes compare with their neighbours, and idle nodes may be all that lies between two ranks. Ranks' arguments and variables may still differ, as wrappers for `mpirun` expect.

**Test.** `jobs.MpiRanksWithTwoBuilds`.

**Cost.** Two short collectives at the start. A script that starts different programs needs `--programs-differ`. A named run with an odd machine fails in each attempt, where a native one would begin without that machine.
