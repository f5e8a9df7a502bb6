# Fencing the ranks of an MPI attempt

An MPI model writes its own files, by any path, on a file system that all machines share. A machine that was given up could write into the next attempt's.

| option | verdict |
| --- | --- |
| A working folder for each attempt | It moves the user's output, and misses absolute paths. See [the commands](preparing-restarts.md). |
| The drop-in checks a lease before each write | It misses scripts, direct system calls and mapped files, and a rank can freeze between the check and the write. |
| A timer for SIGKILL in each rank | It needs a thread in each to renew it, and misses wrappers and the command of `--prepare`. |
| The launcher kills its ranks when it wakes | That was the old way. A rank may get a core first. |
| A child with such a timer, whose death signals all process groups through a pipe | Chosen. No code of ours has to run at the deadline, and SIGKILL ends stopped processes too. |

## What renews it

A tick alone is not enough: a machine that is cut off ticks too. Hearing all machines is too much, since standbys are never heard, and spares may be away for days.
`host/rank_lease.hpp` has the two proofs that do. Without spares or standbys the first always holds, so there a lease ends only if the launcher stands still.
The second reads the disk each second, and is used only where the silent machines could hold all ranks.

## What went wrong

- News that had waited in a socket during a freeze looked fresh. The model has that as a planted bug.
- An independent check ran the model under `timeout`, which makes a process group of its own, and the woken rank wrote again. The launcher now looks for its ranks' descendants' groups twice a second.
  A group that is younger than that at the freeze, or whose parent has already gone, is still missed. The real test now uses `setsid`.
- At first every attempt waited 7 s if any machine was no founder, and so after each crash in a run with a standby. Founders now skip the wait if all machines that had ranks are among them.

## What it cannot do

- **A virtual machine that is paused with its clock.** To its kernel no time has passed. A run in which it was paused just before a write, and one in which it was not, are the same on that machine up to the write.
  So nothing there can stop one and allow the other.
- **Writes that a kernel has cached**, and sends once a cut to the file server has healed. The process is dead by then.

Both need the file system's own fence. The two commands narrow them: each attempt's restart files are new files.
