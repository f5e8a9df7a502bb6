# A node went silent behind a local rank's memory

**How it showed.** With no fault, a gather of 4 GiB or more into a local rank's fresh array had that node evicted. So had the
program's own `MAP_POPULATE`, between two barriers.

**Cause.** Bringing pages in holds the address space's lock for reading, until it is done. Two things then made the node's thread wait.

1. Twice a second it read address 0 of the rank, to [notice an `exec`](raw-child-hides-a-death.md). That waited for the whole time.
   The likely reason is that the kernel takes the lock for writing at an unmapped address, to see whether a stack should grow.
2. Any `mmap` by another thread of the rank waits for the lock, and the node's reads of a buffer queue behind that.
   The library itself brought a whole buffer in with one `madvise`, to check its protection.

**Fix.** The look is now a write from a null pointer, which fails before the kernel asks for the lock, and gives 0 once the address space
has gone. The check goes by pieces of 4 MiB.

| `slow_memory`, for over 6 s | before | the look alone | and pieces |
| --- | --- | --- | --- |
| `library idle`, `program idle` | evicted | held | held |
| `library busy` | evicted | evicted | held |
| `program busy` | evicted | evicted | **evicted** |

**What is left** is the last row: the program holds the lock for seconds, another of its threads maps, and a call moves data
meanwhile. Neither `/proc/PID/mem` nor `process_vm_readv` can be told not to wait, and the engine's reads are synchronous. A thread
for them would cost two wake-ups a piece, and was not built. It goes when local ranks pass their data through shared memory.
The flag that tells a rank of a full socket is written the same way, and can wait likewise.

**Test.** `jobs.SlowMemory`. A gather of 16 GiB on 1x3 now succeeds with no pause of the root's node.

**Cost.** One system call for each 4 MiB that a local rank lends.
