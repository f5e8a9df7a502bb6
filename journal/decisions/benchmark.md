# The benchmark: checking every byte without disturbing the clock

The benchmark must check every byte on 1,024 ranks that share 32 cores, keep that work out of the
timed region, go on through faults, and give one result from many machines. Its measurements are in
[figures-measured.md](../measurements/figures-measured.md).

## Checking a sum

A rank's 12.8 MB input takes 2.3 ms to make. Recomputing a sum of 1,024 such inputs is therefore
2.4 s for each rank that does it.

| option | cost for a rank | trouble |
| --- | --- | --- |
| Every rank recomputes the sum | 2.4 s (by that arithmetic), or 75 s a timestep on 32 cores | Too slow. |
| Each recomputes a slice, and digests are compared (FORMAT.md's hint) | about 2.3 ms (not built) | The root of a `reduce` still pays 2.4 s. A rank that dies before it has checked leaves its slice unchecked, which takes another barrier and a second round to mend. |
| **Inputs with a closed form** | 2.5 ms, measured | Inputs are not independent, so the form must not hide errors. |

Element i of rank r is common(i) + own(r, i mod 61). A sum is then p common(i) plus one of 61
numbers, and every rank checks all of its result by itself. The own part varies by lane because with
one number for each rank, an f32 sum that lost one rank and doubled another could stay within the
rounding bound for the whole vector. For a minimum or maximum there is a lane for each rank, which
that rank wins. A test reduces 1,024 inputs the long way, for each type and operation, and sees a
lost, doubled, swapped and shifted input each fail. Digests (0.8 ms) are still compared, since only
they catch the last bit of a float sum.

Poisoning one cache line of each page takes 0.02 ms against 0.47 ms for the whole buffer, and is
enough: inputs are new for each collective, so stale bytes are wrong anyway. In all, 1.0 to 1.4 s
pass between two timesteps of the main job at scale 10.

Wrong guess: that these loops needed `-O3`. With it, filling took 2.1 ms against 2.3, and checking
3.8 against 2.5, on a busy machine. The flag went.

## Where the ranks' buffers come from

Inputs may not be made while the clock runs, so each repeat needs buffers of its own, and 50 repeats
of a 128 MB sum would need 12.8 GB a rank. Refusing such a workload would be useless, and reusing
inputs would let stale results pass. So a timestep is cut into parts by a budget that does not depend
on the machine, and the clock stops between them. The main job is one part at every scale. The cap of
4,096 calls a part came later: without it, one step of 200,000 repeats was one report of them all.

## Rejoining

A newcomer skips as many calls on each communicator as `successes()` says. That is not enough when a
whole row dies, because its communicator then counts from 0 again. The newcomer can tell from the
world's count that those calls are past, but a second newcomer could not tell where the first had
resumed. Exchanging positions after each change of members was the other option; it needs the
newcomer to join in on all its communicators at once, and costs every recovery another collective.
Instead, whoever finds a count behind makes barriers until it is right. Only newcomers pay.

## One result from many machines

Ranks' reports add up in any order, so a machine folds its ranks' into one and every machine folds
all machines'. No machine is special, and losing one loses only its last 100 ms of reports and 20 s
of link loads. Times stay on the clock that read them. Three launchers on one host, with a pause and a
kill, gave recovery times within 0.1 ms of each other. Only the last 20,000 outcomes are kept for
comparison: over the first 33,000 of 200,000 collectives on 4x4, with random faults, the launcher
went from 10.4 to 10.6 MB. The largest node's peak over all 200,000, and 135 new maps, was 10.6 MB.

## What random workloads found

Some 7,000 drawn workloads ran in the simulator and 1,370 on processes (1x1 to 6x6, meshes, dead
roots, up to 3 ranks a node, every step and fault), with their histories checked.

- **Steps that finished under their bound**, in 32 of 2,200. We had taken the largest bound among
  rows for each repeat and summed those; rows do not wait for each other, so it must be the largest
  of the sums. Rows also drew different skews, so that a different row was slowest in each step. And
  a skewed `compute` came out short when its slowest rank was killed. All three were the benchmark's.
  About 1 in 1,000 still does: damage has made rows unequal, or the rank that began first was killed.
- **A node admitted while the others were leaving** was given a communicator that they had closed.
  That was the engine's bug, and is fixed.
- **A crash** of such a late node's local ranks: the benchmark took the last map of empty
  statistics.

No run gave a wrong result, a split outcome or a conflict.
