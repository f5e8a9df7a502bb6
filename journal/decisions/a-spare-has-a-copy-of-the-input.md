# A spare has a copy of the input

**Problem.** A spare's standard input was a sparse file of the real one's size, and inotify was to tell whether it had given zeros. Newer kernels send no event for a memfd's first descriptor, and none for a mapping.
An independent check had a spare `pread` zeros and become rank 1. The job gave 41 for 42, and exited with 0.

No one input suits a process that may become any rank: rank 0 has bytes, and the others have none. These were weighed by reading, and only the last was built.

| a spare has | what goes wrong |
| --- | --- |
| A descriptor on which all reads fail | `cin >> x` takes an error for the end, and nothing shows that it tried. As rank 0 it would lack its input in silence. So would one that has asked for the size. |
| The real file | Nothing shows that it has read any. As rank 1 it would have rank 0's bytes: 81 for 42. |
| `/dev/null`, and a restart with the input if it gets rank 0 | That is exact even for sizes. But it is a second death, and on a 2x2 mesh without node 0 the spare is the survivors' only way to each other. |
| Its own copy of the file | Chosen. Every read, mapping, `sendfile` and `splice` sets the copy's time of access, whoever makes it. |

**Rule.** A spare that has read from its copy may take no other rank than 0. The copy of one that has not is emptied, for its wrapper and children too. Rank 0 keeps the copy, and so may now read before `join()`.

The process used to ask only about descriptor 0. With real bytes that was not enough, since a wrapper can read them and then give the program another input. The launcher now checks such a copy.

**Cost.** Up to 1 GiB of memory on each machine. A program whose every rank reads a file before `join()` used to outlive any death but rank 0's, and now outlives only that one.

**Whole or empty.** At first the copy had zeros beyond 16 MiB, which were thought never to reach a result. [An independent check](../measurements/a-check-of-inputs-code-and-disks.md) had a wrapper write them over rank 0's file, with no fault.
A file that is too long for that memory now leaves a spare an empty one. That spare cannot take rank 0, since it may have asked for the size.
A bound of 64 MiB was tried first, and dropped: the manual tells users to give any longer input as a file.

**Still open.**

- In place of a pipe there is an empty file. A spare that has read that may not take rank 0.
- Asking for the size leaves no trace. The answer is the real size, which is [wrong for any rank but 0](../bugs/input-that-a-process-cannot-be-asked-about.md).
- Nor does a mapping that is made under `O_NOATIME` and undone, if the flag is then cleared again.

**`O_NOATIME`** hid every read from the time of access. So inotify now reports reads too, through a descriptor that is opened anew for that.
It has no event for a mapping. So a descriptor that has the flag counts as read, as do one that was closed and a mapping that is still there. The launcher now answers for every copy that has bytes, which adds up to 50 ms to such a takeover.

No evidence of the kernel's can be complete, since a size leaves none. Only a process that *started* with its rank's input is right by construction. These would do that, and were weighed by reading:

| design | why it is not built |
| --- | --- |
| Nobody has input before `join()`, not even rank 0 | It breaks every rank 0 and wrapper that reads early today. |
| Everybody has it until `join()` | Machines' inputs differ, and a program that reads on every rank gets another answer. |
| Spares are started either for rank 0 or for the others | A lone spare must be restarted to change its kind, which `srun` cannot do, and it loses what it has heard. |
| A spare has no input. If it gets rank 0, it only hosts the node, and a second process with the input attaches as a local rank. | This is exact, and would delete the copies. But the runtime assumes throughout that a node's first rank is in its own process. |

**Since then** the last of those [has been built](a-process-starts-with-its-ranks-input.md), and the copies are gone.
