# A rank that ends by pthread_exit() stays for ever

## How it showed

An independent check of the clients found it. A program's `main()` called `pthread_exit()`, and its last thread
returned, which POSIX makes an `exit(0)`. The ranks never ended, even if they had left and freed the world, and only
SIGKILL ended them. An MPI program that does so after `MPI_Finalize` hangs under the drop-in, and ends without it.

## Cause

The library's threads keep the process alive, and block every signal. After the rank has left, the log's thread still
does.

## Fix

None yet. The last thread of the library's could exit once the program has none.

## Test

`jobs.ProgramThreads.a_rank_ends_with_the_last_of_them`, a known issue.
