# Batches, and mismatches without a recovery

## The problem

A commit crosses the grid twice, which on 32x32 is 1.3 ms. A halo of 8 B needs one hop. MITgcm's solver makes hundreds of halos and short sums
a timestep, so its commits cost more than its bytes. A batch gives a run of calls one commit.

All times are simulated on 32x32, at 1 Gbit/s and 20 us, unless they say otherwise.

## Bounding memory

A sender keeps a call's bytes until it knows that they arrived, and the root of a broadcast could run ahead for ever.

| option | for | against |
| --- | --- | --- |
| Credits on each channel | Nobody waits for the whole grid | More packets, and more state to rebuild after a cut. Not built. |
| Waves of acknowledgements beside the calls | No call waits | A second protocol much like the commit. Not built. |
| **A fence after 256 calls or 16 MiB** | Every rank computes its place from the calls alone | A batch of halos alone waits for the grid once in 256 calls |

An allreduce's result proves that every member has made the calls before it, so it restarts the count. A solver therefore never meets a fence.

## Links

Calls of different ranks overlap, so a link cannot be lent without knowing that its owners have finished. Short calls relay. One of 10 ms or more
waits for all members first, which costs it little, and then borrows as it would outside.

## Calls that disagree

Each packet's label carries a hash of all the batch's calls so far. A node takes data only for a hash that it has computed itself, so ranks that
disagree exchange nothing, in that call or later.

They would then wait for ever, so somebody must compare. Comparing with neighbours misses ranks that disagree about who their neighbours are.
Reporting only when blocked misses a rank that went on to compute. So a node reports how far it has `reached` after 20 ms, up the commit's tree.

A difference starts an inquest within the communicator: members report their calls, the root finds the first that differs, and the commit
carries the verdict. Mismatches and refusals outside a batch take the same way, so they no longer freeze the grid. Three cases still recover:

- A missed deadline.
- A subgroup's first call.
- A mismatch with a `leave`. An inquest was tried, and hung: the leavers retired, and the rest had no majority.

A deadline blames the ranks that have not made the earliest overdue call. The latest was tried first, but that also names ranks which are only
waiting for the late one.

## A short sum in one crossing

The tree goes up and down, which is two crossings. With batches alone, that left MITgcm at 492 ms. A sum must have the same bits inside a batch
and outside, so any new order applies to both.

| option | against |
| --- | --- |
| A butterfly | 31 hops along a ring of 32, where 16 reach everybody |
| Every node gathers all inputs | The bytes grow with the grid |
| Keep the tree's order | Every prefix must pass the root |
| **Sum fixed segments of each line, and spread the segments' sums** | The last bits of sums up to 1 KiB on whole tori differ from earlier releases' |

Outside a batch the same order runs beside the commit. An 8 B sum took 1,320 us before. With far flows it took 1,608, and hop by hop to each
segment's centre 1,485. Summing each segment toward the middle of its line gives 1,322.

| `mitgcm.toml --simulate` | a timestep | a sum, in crossings |
| --- | --- | --- |
| No batches | 849 ms | |
| Batches | 492 ms | 2.08 |
| And sums in one crossing | 277 ms | 1.13 |

## Against Open MPI

    benchmarks/against-peers 2x2 --ops mitgcm --bytes 240 gridcast gridcast,NO_BATCH=1 openmpi

The aim was 1.3 over loopback TCP, and it is missed. On 32 cores at a load of 80, the medians of five runs were 159 ms in a batch, 253 without
one, and 22 for Open MPI. At higher loads the ratio was 1.8 and 3.5. It has not been measured on an idle machine. A call costs about 65,000
instructions, and 11 system calls that move no bytes.

## Checks

- `tests/model/batch.pml` has 2.3 and 4.5 million states in its two settings. It catches all six bugs that `tools/plant-bugs` plants in it. It
  first missed a rank that runs too far ahead, because its bound was too loose. The larger setting has not been run since that was tightened.
- The seeded family `batches`, and `process-faults --batches`, give their histories to the checker, which knows provisional results.
- Three runs of `process-faults --batches` had no complaint: on 5x6; with exchanges and 3 ranks a node; and with every kind of fault, 2 ranks a
  node and 10 ranks taken over.
- With `HASH_PACKETS=1`, 280 seeds without batches gave the same packets before and after. For that, inquests outside a batch and the two new
  fields of a recovery's report were taken out, and the short sum's new order was not yet in. Those three change packets on purpose.
- One seed in 200 found wrong blame. When a recovery settled a mismatch between calls inside and outside a batch, it counted all those inside
  as one call. Reports now carry the batch's first call too.
