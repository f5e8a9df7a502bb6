# Starting a job on many machines

## Which nodes share a machine

Links between machines are scarce: plain TCP carried 110 to 570 MB/s between two of our virtual
machines, and each node alone sends 125. The usual answer is square blocks, which cut the fewest
links. But links are not equally busy. Long collectives send n along every row and n/32 along every
column. These are the main job's flows from `gridcast plan --json`, counted hop by hop, as MB into or
out of the busiest machine:

| 32x32 on | a machine holds | broadcast | allreduce | all that crosses in a timestep |
| --- | --- | --- | --- | --- |
| 32 machines | **one row** | **256** | **256** | **16.7 GB** |
| | a 2x16 block | 864 | 624 | 40.5 GB |
| | a 4x8 block | 1,296 | 1,056 | 68.3 GB |
| | one column | 8,176 | 7,936 | 512 GB |
| | one row, with `fences` | 4,096 | 256 | 140 GB |
| 5 machines | **6 or 7 whole rows** | **256** | **256** | **2.5 GB** |
| | equal runs of nodes | 752 | 752 | 6.5 GB |
| 24 machines | 1 or 2 whole rows | 256 | 256 | 12.5 GB |
| | **equal runs of nodes** | 752 | 752 | 28.4 GB |
| 64 machines | **half a row** | 616 | 376 | 48.9 GB |

Every machine must take in the 256 MB broadcast once, so whole rows are the least possible. My first
version gave equal runs of nodes, and tripled the traffic whenever the machines did not divide the
rows. Now rows stay whole unless that gives a machine over a quarter more than its share. On 24
machines it would be half as much again, in memory as well as CPU, and memory is what makes people
use many machines. That limit is a judgement, not a measurement.

Two shapes do worse, and `gridcast plan --machines N` says so. A 32x32 mesh needs 504 and 512 MB. On
a tall grid the allreduce turns on its side and the broadcast does not, so no placement suits both:
64x16 on 32 machines needs 4.03 GB for the allreduce, where 16x64 on 16 needs 256 MB. Make it wide.

## Telling the plans

The placement may decide a sum's order, so it is a setting, and never something that nodes find out.

| how to write it | why not, or why |
| --- | --- |
| Only a number of machines | It cannot say what `mpirun --map-by node` or a wiring file does. |
| A machine for each node, in a list or a file | 87 kB in every rank's environment at 16,384 nodes, or a file on every machine. |
| **Names for the usual shares, and a list with runs** | `rows`, `4x8`, `0-4,...`. Each placement has one shortest form, which neighbours compare and results print. |

The launcher counts hosts by their names as written, and not by their addresses, so a name that is
given to a replacement changes nothing. The MPI drop-in cannot use host names: the kernel grid's ranks
share one, and each has a network of its own. It uses the identity that its exchange already traded.

## Would it keep its window with a node dead?

Planning and verifying a timestep of the main job takes 1.7 s, so all 1,024 deaths would take half an
hour. `check` and `plan --machines` try four to six places at once. My first forecast let each network
carry its full rate, and promised 4.98 s where the simulator takes 6.6: a network that is nearly full
never catches up after a stall. It now allows the quarter of headroom that `check` already asked for.
With 32 machines of 240 MB/s, and the plans of `7ce3f8c`:

| seconds a timestep | healthy | a cut | one dead | a mesh | two dead in a row |
| --- | --- | --- | --- | --- | --- |
| Forecast | 4.85 | 5.38 | 5.90 | 5.92 | 8.46 |
| With the 10% that a window must leave | 5.34 | 5.92 | 6.49 | 6.51 | 9.31 |
| Simulated, under the machines' noise | 5.32 | 5.95 | 6.6 | 6.7 | 8.1 |

## A machine that comes back

On 32 virtual machines, two nodes of a returning row were admitted a map before the other 30, and that
timestep took 11.2 s. A node used to wait 1.5 s from its own start, but the benchmark's ranks first touch
512 MB each, on shared cores, which is the likely reason that they were further apart. A simulated row whose last
node starts 11 s after its first took three maps.

| option | why not, or why |
| --- | --- |
| Wait longer | Every return pays the whole wait, and any fixed one is too short somewhere. |
| The launcher holds its ranks until all are ready | It does not know when they call `join()`, and not every job has one. |
| The survey turns away an incomplete machine | Each try freezes the job. |
| **A roll call** | The placement says whom to wait for. One map, within half a second of the last node's start. |

It applies only where the map has no node of the machine, so a node that crashed alone is as quick as
before. The price: if only some of a lost machine's nodes ever start, they wait 10 s, where it was 1.5.
A map that some other fault brings about still admits whoever has started.

`benchmarks/machine-returns` tries it on real processes, with a launcher for each row on one host.
At full size on 4x8, with two nodes 4 s early, it took two maps before and takes one now. Those timesteps
took 4.74 and 4.77 s, and 4.81 s now, against 4.7 s healthy: on one host a part of a row costs nothing.
Simulated on 32x32 under the machines' noise, with two nodes 5 s early, the timesteps of the two maps
took 9.64 and 6.17 s. The same two now take 5.61 and 5.57 s. So the rest of a return is cheap: one
failed call, planning, and the newcomers' making of their inputs.

## How results come together

Any machine may be lost, the first included, and there may be no shared disk.

| option | why not, or why |
| --- | --- |
| Each writes a file, and a `merge` command joins them | Not built. Someone must copy the files, a lost machine's are gone, and no machine has a true exit code. |
| All report to the first machine | Not built. It is a master. |
| Through the library's own collectives | Not built. The benchmark would trust what it is checking. |
| **Launchers flood one append-only log** | Each calls those 1, 2, 4, ... places after it, so one task a rank needs 20 connections and not 1,023. |

In the fault run of [full-size.md](../measurements/full-size.md), all 32 machines ended with exit code 0, all 46
timesteps and the same last digest, the one that lost power and the empty replacement included. The
price is that every launcher keeps the whole log. With one machine nothing is kept.

No launcher compares its clock with another's. Beats are counters, a machine is lost after 300 of
the observer's own ticks, and only durations cross machines.

What went wrong:

- Each launcher notes a fault when it strikes its own part. Under Slurm with one task a rank, the new
  map came before task 0 had noted the kill, so the recovery's cause was "unknown". On many machines
  a strike now explains a map up to 100 ms before it.
- Random faults checked only that the grid stayed connected under all the damage. On a line, killing
  nodes 0 and 1 and then restarting 0 first cuts it off. Each hurt node now needs a link of its own
  to an unhurt one.
- The benchmark cannot know that something outside killed a machine, so it lists those nodes under
  `evicted`, with the cause "unknown".
