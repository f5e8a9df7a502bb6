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

## How results come together

Any machine may be lost, the first included, and there may be no shared disk.

| option | why not, or why |
| --- | --- |
| Each writes a file, and a `merge` command joins them | Not built. Someone must copy the files, a lost machine's are gone, and no machine has a true exit code. |
| All report to the first machine | Not built. It is a master. |
| Through the library's own collectives | Not built. The benchmark would trust what it is checking. |
| **Launchers flood one append-only log** | Each calls those 1, 2, 4, ... places after it, so one task a rank needs 20 connections and not 1,023. |

In the fault run of [full-size.md](full-size.md), all 32 machines ended with exit code 0, all 46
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
