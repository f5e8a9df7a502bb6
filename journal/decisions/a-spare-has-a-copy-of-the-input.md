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
- A read under `O_NOATIME` leaves none either.

**Tests.** `jobs.ASpareThatReadsEarly` and `jobs.ALongFile`.
