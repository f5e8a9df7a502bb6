# Shared results in checkpoints

**Problem.** A program cannot write a shared result, and a state may not hold one. So a timestep that read the last one's sum got zeros after a restore, and the job ended with 0 and another answer.
The manual said only that no checkpoint holds it.

**Rule.** A rank's image ends with the results that it has open, and a restore gives each rank its own copy of those until its next call that names them.

These were weighed by reading, and only the last was built.

| option | why not |
| --- | --- |
| Zero every result at each save and `begin_timestep()` | Runs with and without faults would agree, on an answer that the program did not mean. |
| Make them unreadable there | That refuses in runs without faults too, but by `SIGSEGV`. It ends right programs: one that broadcasts a table once, and one that writes its results after the last `save()`, as the manual advises. |
| Make them unreadable only after a restore | The model would run for days, and die at its first fault. |
| Save only those that are read before they are written | Only a handler of `SIGSEGV` could tell, and system calls would fail with `EFAULT`. |
| Save each once a node, or a slice on each rank | The node's ranks would have to wait for each other's slices, and a replay's newcomers make no call together before they may read. They may have different results open. On another grid, a node has other ranks. |
| Each rank saves all that it has open | Chosen. A result is each rank's separate output, and so it is saved as one. |

**Cost.** A result counts five times for each rank, as state does, where it counted once for the node. With the target's 384 MB of results that is far beyond 2 GB.
So `save-shared-results false` declares that no result is read across a save. The benchmark sets it, since its timesteps write every result first. The default is the one that is always right.
`start_save()` needs the last save's size, so it is refused if a result has been opened since.

**A result that is opened after the restore** must have the saved value too, as when `work` opens it. So the restore opens each saved result itself, and keeps it until the program asks for it.
The first plan kept only those that the program did not hold. But Python may hold the old one in a traceback, and drop it just after the restore.
