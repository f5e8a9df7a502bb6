# A rank with a protected buffer dies with no message

Open. It showed again when a loosened test was put back.

**How it shows.** A rank that does not lead its node passes an unreadable input or a read-only output, and dies of SIGSEGV. The others hear of a death, and no result is wrong. Up to `f6eb53f5` it was killed with a message that said which.

**Cause.** The leader used to move that rank's bytes by system calls, which return an error. The rank now copies them itself.

**Not tried.** A probe costs a system call for each buffer of each call. A handler for SIGSEGV would compete with the program's own, and with those of Fortran, Python and MPI.

**Test.** `jobs.LocalRankMemory.that_is_protected_is_named_as_its_rank_dies` is expected to fail.
