# Beside Open MPI, on links that the kernel enforces

## The problem

An emulator can flatter its own library. So Gridcast also runs with emulation off on
`tools/kernel-grid`, where every link and port is a kernel queue of 100 Mbit/s. The aims: at least 5
times faster than Open MPI as shipped, within 3% of it hand-tuned at 8x8, and ahead of that at 32x32.

    benchmarks/against-open-mpi 8x8 3 gridcast drop-in tuned shipped

Both sides run `tools/mpi_timestep.cpp`. For Gridcast it is compiled against `benchmarks/peers/mpi.h`,
which maps its MPI calls to the public API, so the work, the timing and the checks are the same code.
Gridcast is told only the grid, the addresses and `emulate = false`, and not the links' speed.

## Seconds a timestep

The bound is about 4.7, and no run had a wrong byte. [transport.md](../decisions/transport.md) describes the machines.

| grid | machine | Gridcast | hand-tuned | as shipped | times faster than shipped |
| --- | --- | --- | --- | --- | --- |
| 8x8 | Xeon, shared | 4.81 4.81 4.79 | 4.99 4.95 5.02 | 43.7 43.6 | 9.1 |
| 8x8, through the MPI drop-in | Xeon, shared | 4.80 4.80 4.80 | | | 9.1 |
| 16x16 | EPYC, idle | 4.84 4.82 | 5.24 5.22 | | |
| 16x16 | Xeon, overloaded by other work | 7.0 8.3 6.6 | 6.6 7.5 7.5 | 69.7 | 8.4 or more |
| 32x32 | EPYC, idle | 10.7 10.5 | 17.1 15.2 | | |
| 32x32 | another EPYC, idle | 11.1 | | 50.8 | **4.6, a miss** |

One 8-byte sum, in ms:

| grid | Gridcast | hand-tuned | as shipped |
| --- | --- | --- | --- |
| 8x8, Xeon | 1.3 to 4.8 | 0.6 to 4.0 | |
| 16x16, EPYC | 5.5 5.9 | 3.8 3.8 | |
| 32x32, EPYC | 14.6 15.4 16.5 | 49 57 | 17.1 |

On the smaller grids Open MPI's sum is faster. It polls where Gridcast sleeps, and commits nothing.

## The miss at 32x32

The host's CPU sets that time, and not the links. On Xeon a 16x16 timestep takes 38 to 52 CPU seconds,
71% of them in the kernel, which carries each segment through three queues. Four times as many nodes
need more than 32 cores have in 4.7 s. A run at 32x32 on Xeon did not finish in the time that it had,
because other work had overloaded the machine. What was tried, at 16x16 on Xeon:

| packet bytes | change | CPU seconds | timestep |
| --- | --- | --- | --- |
| 32,256 (two segments and a scrap) | | 52, 50 | 4.88, 4.82 |
| 31,744 (two segments) | | 40, 38 | 4.82, 4.80 |
| 31,744 | wake only for a whole frame (`SO_RCVLOWAT`) | 40, 41 | 4.80, 4.80 |
| 31,744 | delayed acknowledgements | 42, 39 | 4.81, 4.80 |
| 47,600 | | 39, 40 | 4.81, 4.86 |
| 63,488 | | 42, 43 | 4.95, 4.95 |
| 63,488 | wake only for a whole frame | 34, 34 | 4.96, 4.95 |
| 127,000 | | 43, 37 | 5.45, 5.48 |

Waking for whole frames was kept, though the 11.1 shows that it does not help at 32x32. Fitting
packets to segments was not: it would tune the planner to this one tool's MTU. The next thing to try
is a higher toll on packets when emulation is off, which would give 32x32 packets of about 55 kB. It
has not been measured at that size.

## Is the emulator honest?

`naive` on 8x8 at 100 Mbit/s, broadcasting 16 MB, where 4 flows share a link:

| | seconds |
| --- | --- |
| Emulated, by `gridcast bench` | 18.0 18.0 17.9 |
| The same tree with `MPI_Ssend` on the kernel's grid (contender `naive`) | 18.09 18.03 |
| Calculated: 14 n/B | 17.92 |

They agree within 1%, where 15% was asked for.
