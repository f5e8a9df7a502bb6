# A disk's thread passes for the program's

## How it showed

An independent check of the clients found it. An OpenMP program saved to disk, and made blocking sums with an operation
that had captures. In three jobs, 30 to 48 of 6,000 were refused. With checkpoints in memory, none was.

## Cause

By reading, `os::other_threads_are_an_idle_team()` compares the team's size with the quick count of threads. That takes
a thread of the library's that is just ending for one of the program's, and each task of the disk has a thread of its
own.

## Fix

If the quick count is above the team's size, the threads are counted one by one. That costs a read of `/proc` for each.

## Test

`jobs.ProgramThreads.a_disks_thread_is_none_of_them`.
