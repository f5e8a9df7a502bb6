# A rank that ends by pthread_exit() stays for ever

## How it showed

An independent check of the clients found it. A program's `main()` called `pthread_exit()`, and its last thread
returned, which POSIX makes an `exit(0)`. The ranks never ended, even if they had left and freed the world, and only
SIGKILL ended them. An MPI program that does so after `MPI_Finalize` hangs under the drop-in, and ends without it.

## Cause

The library's threads keep the process alive, and block every signal. After the rank has left, the log's thread still
does.

## Fix

The main thread's `pthread_exit()` starts a thread of the library's, which calls `exit(0)` once the program has none left.
It costs other programs nothing. It needs the library to have been loaded by the main thread.

## Test

`jobs.ProgramThreads.a_rank_ends_with_the_last_of_them` and `a_rank_outlives_its_main_one_and_then_leaves`.
