# Forked children

## The problem

An independent check had rank 0 fork a child that slept and returned from `main`. The child's
destructor closed a split communicator, and so drove its copy of the node over the shared rings. Sums
came out wrong, as successes. `tests/runtime/forks_test.cpp` showed that on all six ranks, and its
relatives: a child's collective hung, a child hung on a lock that another thread had held, a child that
returned from a custom operation broke the sum, and a killed rank's living child hung the job.

The old guard was a process id that two destructors compared. The third did not.

## The objects

| option | |
| --- | --- |
| Compare the process id in each method | The next method would forget, as this one had. |
| Take every lock before a fork | A call holds the node for as long as it waits, so a fork would too. |
| **A mutex that a child cannot take** | Every way to the node already locks it. It costs a `getpid` a lock. |

A child never destroys the session either: destroying a condition variable waits for its waiters,
which a child lacks.

## The sockets

A death is noticed from sockets closing, so a child must not hold them. Linux has no close-on-fork.

| option | |
| --- | --- |
| Watch a `pidfd` instead | Only on one machine, and the child would still hold the listening ports. |
| Keep them in a thread with its own file table | The program's thread drives the node too. |
| A list that owners add to and erase from | Asio closes sockets by itself, and a stale number would close a file of the program's. |
| **A list of numbers with their inodes, closed by `pthread_atfork`** | Nothing need be erased. Opening and marking share a lock with the fork. |

Asio opens sockets without `SOCK_CLOEXEC`, and `posix_spawn` runs no fork handlers, so the library
now opens and accepts its own. The rings are `MADV_DONTFORK`.

A wrong guess: the first test let children end at random times among the sums, and passed without the
fix. A child does harm only while its copy of a ring's position is less than a ring's length old.
