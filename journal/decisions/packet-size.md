# Packet size

## The problem

Large packets make every pipeline slow to fill. Small ones use up the CPU, which 1,024 emulated nodes
share, and then wake-ups come late. The planner must choose without asking the host, because all
nodes must agree and a sum's bits follow from the choice.

## The rule

Each packet pays a toll of 2.5 bytes for each node of the grid, and the size minimizes tolls plus
depth. I set the toll to give the 32 kB that an earlier prototype liked. A toll in *time* was the
first idea, but one that gives 32 kB at scale 10 gives over 256 kB at full size, which is 6% in depth.
The toll first had a cap of 4,096 bytes. Without it, 128x128 sends 38 million packets, which is what
lets it be simulated in under ten minutes.

That toll is for a machine with routers. [forwarding.md](forwarding.md) has the one without, and
[choosing.md](choosing.md) the larger packets that fast links need.

## Real processes

1,024 processes at scale 10 on an idle 32-core AMD EPYC virtual machine. One run each, so differences
of 0.02 mean little. Ratios are medians, to the bound.

| toll | broadcast's packet | broadcast | allreduce | timesteps | CPU a timestep |
| --- | --- | --- | --- | --- | --- |
| × 0.5 | 23 kB | 1.117 | 1.047 | 1.169, 1.082, 1.077, 1.076 | 103 s |
| × 1 (the host took the CPU away for 37 s) | 32 kB | 1.191 | 1.142 | 1.233, 1.167, 1.139, 1.146 | 121 s |
| × 2 | 45 kB | 1.135 | 1.069 | 1.137, 1.089, 1.097, 1.105 | 86 s |

The curve is flat, so the toll stayed. Each collective alone, at 12.8 MB:

| toll | broadcast | reduce | allgather | reduce-scatter | scatter | gather | halo |
| --- | --- | --- | --- | --- | --- | --- | --- |
| × 0.4 | 1.244 | 1.769 | 1.152 | 1.234 | 1.010 | 1.020 | 1.067 |
| × 1 | 1.200 | 1.544 | 1.321 | 1.387 | 1.007 | 1.034 | 1.055 |
| × 2.5 | 1.200 | 1.387 | 1.205 | 1.460 | 1.006 | 1.046 | 1.060 |

Two guesses were wrong. Allgather and reduce-scatter have no depth, and took 1.003 in simulation, so
I gave them 90 kB packets. Real processes wanted half of that. And the reduce is the deepest, so I
gave it the smallest, 20 kB. But a node's lead is counted in packets, and small ones leave it too
little time to wake late in.

## A second sweep, with sizes set by hand

The main job, two runs of four timesteps each. The first timestep, with its cold memory, is apart.

| packet | first timestep | the rest | CPU a timestep |
| --- | --- | --- | --- |
| 27 kB | 1.116, 1.127 | 1.063 to 1.077 | 85, 88 s |
| 33 kB | 1.124, 1.127 | 1.068 to 1.087 | 84, 88 s |
| 44 kB | 1.143, 1.143 | 1.089 to 1.094 | 79, 80 s |

Larger packets save little CPU on this machine, so no size reaches 60 s and keeps the time.

| packet | piece of a ring | allgather | reduce-scatter | reduce's lead a hop | reduce |
| --- | --- | --- | --- | --- | --- |
| 25 kB | 400 kB | 1.111 | 1.104 | 2 rounds | 1.415 |
| 38 kB | 400 kB | 1.138 | 1.141 | 2 rounds | 1.383 |
| 50 kB | 200 kB | 1.271 | 1.378 | 1.5 rounds | 1.543 |
| 33 kB | 133 kB | 1.214 | 1.288 | paced by the clock | 1.558 |
| 25 kB | 133 kB | 1.211 | 1.353 | paced by the clock | 1.525 |
| 25 kB | 67 kB | 1.261 | 1.336 | 2.5 rounds | 1.467 |

I had thought that large pieces overflowed the caches. They are the better choice: what counts is the
time that a ring has in hand. Allgather and reduce-scatter now get 33 kB packets and whole pieces.
The reduce gets 26 kB and a lead of 1.75 rounds, which lies between the settings measured.

**The reduce misses its aim of 1.20 on real processes**, at about 1.4, though it meets it in simulation.
Its trees are the deepest, every port is full, and so no late wake-up is ever made up.

## The first timestep

It is the slowest, so in a short run it is the p99. On an idle Xeon it took 1.083 against 1.058, with
60 ms more in the broadcast, 85 in the gather and 55 in the sum. Every node plans for itself, which
takes 4 ms for the four steps and touches about 500 new pages, and 32 nodes share a core. The profile
of that planning is flat, but its largest source of page faults was the router's tables, so flows that
all join neighbours now skip them. That took 10 to 25 ms off the first gather in two pairs of runs, and
was within the noise everywhere else.
