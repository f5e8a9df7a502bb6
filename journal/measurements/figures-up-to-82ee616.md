# The figures that the manual quoted at `82ee616`

Nearly all were measured on earlier commits, which [the scorecard](scorecard.md) names. They are kept here as they stood.

## How fast

The figures below are from before the latest fixes. [Those cost](cost-of-the-fixes.md) the main job 0.4% in time and up to 11% in CPU,
and a damaged grid 5% in time.

The main job is an ocean model's timestep on a 32x32 torus: broadcast 256 MB, scatter 64 MB, gather
16 MB and sum 128 MB. No schedule can do that in under 4.73 s, and figures are ratios to that bound.

**These figures need emulation.** The emulated machine has a router beside each node, which passes
packets on without using the node's port, and the plans for damaged grids lean on that. They ran as
1,024 processes at `--scale 10`, on idle virtual machines of 32 cores. The rows for TCP, meshes, dead nodes and
short sums are from earlier versions. Timed alternately with `7ce3f8c`, the main job now takes the same to about 1%, also on a mesh or
with a dead node ([the scorecard](scorecard.md)).

| | measured | to reproduce |
| --- | --- | --- |
| Main job | 1.06. Of 300 timesteps, the first took 1.07 and the slowest 1.08 | `benchmarks/figures main` |
| over TCP alone | 1.06 before frames were authenticated. On 32 EPYC cores, which it fills: 1.36 then, 1.46 now, 1.76 encrypted | `benchmarks/figures tcp` |
| on a mesh | 1.16 | `benchmarks/damaged-grids mesh` |
| with 1% of nodes dead and 10 links cut | median 1.16; three slow runs are in the scorecard | `benchmarks/damaged-grids light` |
| with 10% dead | median 1.24 | `benchmarks/damaged-grids heavy` |
| A 2 s pause, a kill, a restart (on EPYC) | 2.0, 1.0 and 0.2 s more | `benchmarks/link-faults nodes` |
| A reset, a silent cut, a lossy link, a slow one (on EPYC) | 0.0, 0.5, 0.1 and 0.7 s more | `benchmarks/link-faults links` |
| Alone, at 128 MB: scatter, gather, allreduce | 1.01, 1.05, 1.03 | `benchmarks/figures alone` |
| halo, reduce-scatter, broadcast, allgather, reduce | 1.02, 1.10, 1.13, 1.17, 1.19 | the same |
| One 8-byte sum | 5.8 ms | `benchmarks/figures short` |

**With emulation off**, on links that the kernel enforces (`benchmarks/against-open-mpi`), in seconds:

| grid | Gridcast | Open MPI, hand-tuned | Open MPI as shipped |
| --- | --- | --- | --- |
| 8x8 | 4.8 | 5.0 | 43.6 |
| 16x16 | 4.8 | 5.2 | 69.7 |
| 32x32, where the host's CPU is the limit | 10.5 to 11.1 | 15 to 17 | 50.8 |

These are from earlier commits and from more than one machine. The 69.7 was taken on an overloaded one,
where Gridcast took 6.6 to 8.3. [journal/measurements/peers.md](peers.md) has each run.

On that 8x8 grid, one dead node takes it to 5.1 s and one cut to 5.6. Simulated at 32x32 and full size,
a machine without routers takes a median of 1.13 of the bound with 1% dead and 10 cuts, and 1.14 with
10% dead ([results/port](../../results/port)).

With one node on each of 64 and 256 virtual machines, each held to 100 Mbit/s, it took 5.1 and 5.4 s: 1.04 and
1.09 of the bound at the rate that plain TCP gets there ([journal/measurements/real-links.md](real-links.md)).

**At full size**, emulated again, with a row on each of 32 virtual machines, in 645 MB a node
([journal/decisions/between-machines.md](../decisions/between-machines.md)):

- The median was 1.08 to 1.12, but **the p99 of 100 timesteps was 1.22**, where the aim is 1.15. Of 200 timesteps,
  two missed the model's 6 s window, by 0.1 s. The first version missed 83 of 90 on the same machines.
- That was the third set of machines that we were dealt. **The first two failed `gridcast check`.** With earlier
  code, one missed 6 of 18 windows, and the other missed all, at 1.5 to 2.1.

**After a lasting fault**, in seconds a timestep on such machines ([journal/decisions/combs.md](../decisions/combs.md)):

| | healthy | one dead node | one cut | `damaged.toml` | a mesh |
| --- | --- | --- | --- | --- | --- |
| Simulated with their noise, the worst of ten places | 5.3 | 5.6 | 5.4 | 6.2 | 6.2 |
| On 32 virtual machines, while their hosts were calm | 5.1 | 5.2 to 5.3 | 5.1 to 5.6 | | |
| while their hosts took much of their CPU | 5.3 to 5.9 | 5.8 to 7.5 | 5.5 to 7.1 | | |

So on calm machines one fault no longer costs the window. But it leaves less to spare, and **a mesh or many faults still miss it**. None of
those sets of machines passed `gridcast check`. On 256 one-core machines without routers, the median was 5.8 s healthy, and
5.9 s after a cut or a loss.

**Slow and lossy links** get a measured rate, which routes allow for, and a warning that says what they cost. A slow port or machine is named too. In simulation one slow link
then costs no more than a cut. `workloads/worn.toml` piles up such faults and a death. It kept its windows between faults in single runs on an idle
host, with routers and without, and **misses them on a busy one** ([journal/decisions/slow-links.md](../decisions/slow-links.md)).
Planning round a few slow links can take **17 ms** a node, where the aim is 10. Planning has a bound in steps,
and a node answers its neighbours meanwhile. The worst of 8,800 heavily damaged grids of up to 1,024 nodes took **1.9 s** of CPU for one
plan ([journal](../bugs/planning-has-no-bound.md)), which nodes that share a core pay in turn. Of a million seeded
fault schedules none gave a wrong result ([journal/measurements/checking.md](checking.md)). 19 overran limits on time that
[took no account of their work](../bugs/schedules-overrun-limits-that-ignore-their-work.md).

[The scorecard](scorecard.md) has every figure beside its aim, with slower machines, the misses
and the known weaknesses.

On the main job over TCP, with 1,024 emulated nodes on 32 cores, authentication adds 9% to the CPU, and with encryption 42%
([signing](../decisions/signing.md)).

## What the MPI drop-in gains, and what it loses

Debian's programs, with only `GRIDCAST_GRID` set, timed alternately on an idle virtual machine of 32 EPYC cores. All gave the
same answers. The inputs are small, so communication and start-up count for much. `benchmarks/mpi-drop-in` repeats them, and
the raw figures are in [results/mpi-drop-in](../../results/mpi-drop-in).

| 4x4 kernel grid at 100 Mbit/s | Open MPI | drop-in | Open MPI, hand-tuned |
| --- | --- | --- | --- |
| GPAW, C60 in LCAO mode (one run) | 41.0 s | 19.9 s | 20.0 s |
| Quantum ESPRESSO, with 16 pools | 5.8 s | 2.5 s | 2.5 s |

Choosing Open MPI's algorithms by hand gets the same gain. On a machine busy with other work, GPAW gained only 1.4 times.
`tools/mpi_timestep.cpp` takes 4.82 to 4.89 s on 8x8, at scale 10 and with `bandwidth` given.

The programs below have little or nothing to gain. These are ratios of medians to the host's time, with the runs a side in
brackets. Those over the aim of 1.03 are in bold. A star marks a figure from when nodes still started in `MPI_Init`.
**All figures over shared memory on this page are stale.** They are from when nothing was taken on one machine, and no rank stood by there. Long sums of floats now are taken.

| | 4x4 at 1 Gbit/s | 8x8 at 1 Gbit/s | 16 ranks over shared memory |
| --- | --- | --- | --- |
| CP2K | 0.97\* (3) | 0.97 (3) | 0.98 (12), and before that **1.07** (4) |
| PETSc | 0.94\* (3) | 0.96 (4) | **1.04** (12), and before that **1.06** (6) |
| LAMMPS | 1.02\* (3) | 0.92 (3) | 0.95 (4) |
| NWChem | 0.96\* (3) | 1.00\* (2) | 1.01 (4) |
| FFTW | 1.01\* (3) | 0.99 (4) | 1.01 (4) |
| 500 tiny sums a timestep, between halos | 0.97\* (3) | 0.95\* (2) | 0.99 (4) |
| the same under MPICH | 0.99 (11), and before that **1.06** (5) | 0.95 (1) | 1.00 (15), and before that **1.06** (4) |
| NWChem under MPICH | 0.87 (2) | 0.89 (3) | aborts, also without the drop-in |

Debian 12 builds only NWChem for MPICH. Timed against itself, the host gets 0.96 to 1.04, so 3% is within the noise. No cause
was found for PETSc's figure over shared memory: it runs 0.04% more instructions, and a third test, of one solve, gave 0.98.
What the drop-in [costs for certain](../../results/mpi-drop-in/costs.txt):

- `MPI_Init` takes 30 ms more on 8x8. A program that takes a call pays about 0.1 s in all, to start and end the nodes.
- A collective that is passed on takes 90 to 380 more instructions, and a message 50.
- A synchronous send to a rank that waits in a taken call takes 1.2 to 1.6 times as long on 4x4. On 8x8 it took 0.7 under MPICH,
  and 1.9 and **2.2** under Open MPI, where the aim is 2: 0.2 ms more, on cores that two ranks share.
- MPICH 4.0 over UCX's TCP may hang in `MPI_Finalize` once any message has been sent. So the drop-in sends none of its own there,
  and uses the launcher's PMI-1 connection instead. In an MPICH that was built for another protocol, or if a node's ranks are on two machines, it must send some, and then
  [keeps UCX answering](../bugs/mpich-hangs-in-finalize.md) in `MPI_Finalize`.

Single collectives that it takes, as ratios to the host's time at 1 Gbit/s. From 4 MiB they take 0.84 to 1.02 of the first
drop-in's time, but for two sums on 8x8 at **1.10**.

| broadcast, sum on the world | at the threshold | 2 MiB | 8 MiB | 64 MiB |
| --- | --- | --- | --- | --- |
| Open MPI on 4x4 | 0.38\*, 0.65\* | 0.31\*, 0.50\* | | 0.28\*, 0.54\* (busy) |
| MPICH on 4x4 | 0.70, 0.54 | 0.55\*, 0.48\* | | 0.56\*, 0.42\* (busy) |
| Open MPI on 8x8 | 0.20, 0.64 | 0.11, 0.64 | 0.10, 0.47 | 0.13, 0.49 |
| MPICH on 8x8 | 0.93, 0.69 | the same | 0.62, 0.46 | 0.76, 0.58 (busy) |

**It needs spare CPU.** With a load of over 100 on the 32 cores, sums of 64 MiB on 8x8 took up to 1.5 of Open MPI's time, and
up to 3.0 with the program's own operation.

The sweep times nine collectives on the world, rows, and splits by `rank % 2`, 3 and 8. These are its cases that took over 1.10
of the host's time, and over 1 us more:

| | Open MPI | MPICH |
| --- | --- | --- |
| Shared memory, 8 B to 4 MiB | 0 of 245 | 0 of 245\* (busy) |
| 4x4, 8 B to 4 MiB | 0 of 245\* | 0 of 245\* (busy) |
| 8x8, 8 B to 2 MiB | **8** of 250 | **23** of 250 |
| 8x8, 8 MiB | 0 of 45 | **1** of 45, at 1.11 |
| 64 MiB, all busy: shared memory; 4x4; 8x8 | **11**\*; **2**\*; **7**, of 45 each | **1**\*; 0\*; 0, of 45 each |

On the idle machine every one of those was a call that the host ran on both sides, and the median ratio was 0.99 to 1.01.
There MPICH against itself missed in 47 of 165 short cases. Its ranks were made to yield on 8x8, as Open MPI's are.
