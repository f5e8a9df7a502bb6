# Verdicts on the final code

An independent check, by someone who wrote none of the library, its tests or its audit. It shares no code with them, and
is not in this repository. It goes by the brief and the manual. The numbers are those of
[the promises](../../docs/promises.md). The brief's four promises are 1, 3 with 4, 5, and 7.

## How it checks

One script chooses the calls, and five clients make them: in C++, C, Python, Fortran, and plain MPI under `--mpi openmpi`.
Each process writes down a call before it makes it, and then the outcome, with CRC-32s of both buffers. A judge makes
every rank's input again, and works out every result with NumPy.

- **Inputs** are smooth fields with noise and 40% land, which is zero, 1e20 or NaN, of 8 bytes to 1.3 MB. Most sums are
  exact in any order, so they are compared bit for bit. Sums with full mantissas are held to their rounding, and to the
  same bits on all ranks and in every repeat. With checkpoints, each result goes into the next input and the state.
- **Jobs** have up to 18 processes on up to 12 nodes, as a mesh or a torus. Each draws its features at random, so they
  come in pairs. Coded jobs have emulated links of 50 to 200 Mbit/s. Three jobs in ten are held to three cores.
- **Faults.** The kernel kills or stops a process 1 µs to 20 ms into a chosen call: any call, a gather or a reduce at its
  root, a call within a node, or a newcomer's first calls. Others die at a named point of a protocol. Links are cut,
  reset, damaged, slowed and stalled, and nodes are cut off. Named runs on three launchers lose one or all of them, with
  or without a disk.
- **Load.** The machine has 32 cores, and its load average was 75 to 180 from other work.

## Runs

| commit | seeds | jobs | calls | results worked out again | breaches |
| --- | --- | --- | --- | --- | --- |
| `4d5f0272` | 0 to 11, 100 to 150 | 63 | 653,257 | 559,332 | One, of the manual |
| `daa16ec8` | 1000 to 1111 | 112 | 873,519 | 742,460 | None |

No result was wrong, and no two ranks had different outcomes. The verdicts follow with the run on the last code.

**The breach.** The manual said that a failed Fortran call leaves its output as it was. With buffers from `allocate`, the
library zeroes it, on purpose and as in the other languages. The manual now says so.
