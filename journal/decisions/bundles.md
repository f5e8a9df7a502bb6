# Bundles, and decoding straight into the output

[With CPU short](coding-short-of-cpu.md), the global ocean took 0.83 of the raw bound on 1,024 processes, where the aim is 0.58 and the simulator reaches 0.48.
Ratios are timesteps of the main job at scale 10, over the raw bound. *Zen 3* is 32x32 on an idle machine of 32 cores. *Zen 5* is 8x32 on eight cores of a machine whose other 24 were overloaded. Both have 32 nodes a core.

## The roofline

A timestep on 32x32 delivers 52 GB of plain bytes in 1.4 million packets, and sums 13 GB. Coded, links carry 25 GB.

| work | GB | CPU s on Zen 3, before | after |
| --- | --- | --- | --- |
| Decoding | 52 | 14.4 | 12.0 |
| Coding, and guessing the type | 13 | 5.6 | 5.1 |
| Checksums, of plain and of coded bytes | 65 and about 40 | 8.2 | 7.9 |
| Copies into links and outputs | 25 and 39 | 9.1 | 4.4 |
| Sums | 13 | 2.9 | 2.8 |
| Waking, the kernel, and the nodes' cold state | | 60 | 48 |
| All, by a profile of two timesteps | | 100 | 80 |

Both profiles had bundles. The first copied each bundle once more.

0.58 of the bound is 2.74 s. The scatter and the gather take 0.37 s and almost no CPU, which leaves 2.37 s, or 76 CPU seconds if no core were ever idle. But a ring stops for any node that waits for a core, and
the runs below kept cores 85 to 93% busy in the two long calls. **So 0.58 allows 65 to 70 CPU seconds. The raw job takes 72, and the bytes' work alone is 32.**
For 0.50 with `own_part` the same sum gives 54 to 59. Open sea at 0.90 has more time, but the simulator needs 0.87 to 0.89 with no late wake-up at all, and raw packets lose 0.05 to those.

## What each change gains

The two machines were short of different things. Zen 3 was short of cycles and of cache. On Zen 5 the cores were only 74% busy, and ports ran dry:
a port makes up for a late wake-up by two packets, and coded ones last half as long.

| change | Zen 3, medians of three timesteps | Zen 5 |
| --- | --- | --- |
| As it was | 0.85 | 0.71; 0.64 if made to code always |
| Bundles alone, made to code always | From 0.81 to 0.83: nothing | **0.64 to 0.56** |
| The kernels' changes, below | 0.80, 0.81, 0.74, on another machine than the 0.85 | |
| With those, decoding into the output | **0.76, 0.72, 0.70**, in 10 CPU seconds less | 0.57 and 0.55 to 0.54 and 0.55, with bundles: within the noise |
| With both, made to code always: no bundles | 0.72, 0.70 | |
| Bundles that are joined in a buffer | 0.79, 0.80: **a loss** | |
| Bundles that are copied into the link from their parts | 0.73, 0.68 | |
| All that is kept, with the usual rule | 0.72, 0.77, 0.76 | |

**So on Zen 3 bundles gain nothing, and may cost a few hundredths in a job's first timesteps.** A machine that is saturated merges wake-ups by itself. They stay for machines that are busy but not saturated.

- **A bundle** is coded packets that are ready together for one route, from any of a call's channels. No packet waits for another. Plans, positions and credit do not change, so no bit does, which had ruled out longer packets.
  A node's broadcast went from 1,290 wake-ups to about 740. The emulator is unchanged, but a longer packet does get more slack from it, as a raw one always did.
- **They form only where a node waits for a core for 3% of its time.** With the 20% that stops coding, the first broadcast went without them, at 1.72 s against 1.17. A node with its own core keeps short packets, which fill a pipeline sooner.
- **Decoding into the output** makes 4 kB at a time in one place, checksums it there, and stores it past the cache. The buffer that it saves was read from memory and written back: 80 GB a timestep.
  The plain bytes are decoded a second time if anything asks for them, so nothing holds a view of the output. A packet that fails its checksum leaves wrong bytes there until it has come again, and the call cannot end before that.
- **The kernels**, on one Zen 5 core in GB/s, best of eight. Finding the low zero bits was a scalar pass over all words, and now stops at the first odd one. The usual block and an all-wet group have paths of their own.

| | code, AVX2 | decode | code, AVX-512 | decode |
| --- | --- | --- | --- | --- |
| Global ocean | 7.0 to 9.0 | 12.9 to 14.0 | 10.6 to 14.8 | 14.6 to 17.2 |
| Open sea | 5.1 to 6.7 | 9.2 to 10.6 | 7.9 to 11.7 | 9.9 to 11.6 |

A sum now lets go of its operand's coded bytes, which had held a link's room until the sum was credited. That was not measured alone.

## Every aim, on an idle Zen 3

At `531976bc`, in three rounds. Each cell has a run's timesteps, the first included. The three kinds of ocean each ran once with `off`, in turn: 1.06 to 1.11, with the same digests.
No run had a wrong result, and no run of `gridcast bench` a second map. In runs marked * the host stole over 5% of some timestep.

| case | first round | second | third | aim |
| --- | --- | --- | --- | --- |
| Global ocean | 0.72, 0.71, 0.71 | 0.67, 0.69, 0.65 | 0.75, 0.65, 0.67 | 0.58: **missed** |
| Its CPU seconds | 86 to 88 | 71 to 79 | 76 to 93 | |
| With `own_part` | 0.64, 0.67 | 0.69, 0.67 | 0.70, 0.67 | 0.50: **missed** |
| Open sea | 1.02, 0.99 | 0.97, 0.97 | 1.01, 1.00* | 0.90: **missed** |
| Random bytes, with a sum of integers: `off` | 1.09, 1.16* | 1.07, 1.06 | 1.15, 1.09* | |
| `auto` | 1.09, 1.07 | 1.07, 1.07 | 1.11, 1.08* | Within 1%: so in the one quiet round |
| A save of open sea, 128 MB a node, in seconds: `off` | 1.49, 1.55 | 1.51, 1.56 | 1.59, 1.61 | |
| `auto`, with 96 to 99% sent | 1.59, 1.59 | 1.61, 1.67 | 1.56, 1.72 | 0.9: **missed, and a loss** of 2 to 7% |
| 8x8 kernel links of 100 Mbit/s, in seconds | 2.97, 2.21, 2.83 | 3.13, 2.22, 3.72 | 2.83, 2.21, 2.66 | |
| Tuned Open MPI | 4.95 to 4.99 | 4.93 to 5.03 | 4.95 to 5.02 | 0.55: **0.57** by the medians, 0.45 at best |
| 2x2 at 10 Gbit/s, medians: `off`; `auto` | 1.032; 1.038 | 1.055; 1.030 | 1.055; 1.063 | Within 2% |
| At 25 Gbit/s | 1.67; 1.75 | 1.63; 1.82 | 1.84; 1.76 | Nothing is coded, and runs differ by more than 2% |
| Loopback TCP | 0.018; 0.017 | 0.021; 0.020 | 0.019; 0.019 | Likewise |

**With enough CPU the first two aims are met, and the third all but.** On 16x16, which has eight nodes a core, one run each took 0.504 and 0.499, 0.432 and 0.429 with `own_part`, and 0.903 and 0.904 on open sea.
Simulated at full size they are 0.480, 0.392 and 0.889, as before.

- The save's links need 1.02 s, so on 1,024 processes the cores set its time even raw. Nodes then stop coding, but only after they have tried. I did not profile the loss, or time the earlier build there.
  On 4x4, on a crowded machine, the same save took 0.89 s against 1.03.
- On kernel links a job's first 4 MB go raw, which explains its first timestep. I do not know why each third one was slow. In two of the three, the sum was not.
- On a machine with a load of about 100, one job on loopback TCP took its links for slow, and coded a part of its bytes.

## Tried, and not kept

Each was a constant or a few lines behind a variable, and is not in the history.

| option | measured | why not |
| --- | --- | --- |
| Bundles of up to 2.2 or 4 raw packets, and not 1.2 | On Zen 5 the sum went from 1.14 s to 1.42 and 2.0 | A ring has only three packets in flight on a link. |
| 2.2, but only across channels | On Zen 3, 0.80 beside 0.83, and 0.70 beside 0.77, one run each | A broadcast of middle size could then fill more slowly than a raw one. |
| Bundling open sea, and coding it always | 1.14 and 1.18 on Zen 3, before the other changes | It lost to `off`. |
| No rule on CPU | With 64 nodes on one Zen 5 core, the global ocean now costs about the CPU of `off`, at 1, 2 and 5 Gbit/s | On Zen 3 it still costs a fifth more. |
| A checksum of each 4 kB where the output stays in the cache | AVX-512 decoded at about 11 GB/s, and not 14.5, in one noisy run | One pass at the end is as warm. |
| `vpermq` for `vpermd` in the running sums | No change on Zen 5 | |

My wrong guess was that bundles would help most where the cores are fullest.

## Under faults

With `SHRINKING_DATA=1`, odd seeds now bundle. None of 1,499 schedules of all families failed from seed 900,000, of which 360 compressed, and none of 423 from 910,000 after the last change.
The audit's two `coding-crowded-*` jobs run on one core. With four other `coding` jobs they had 134 faults and no breach. The fuzzer ran 300,000 inputs, and now compares both kinds of store.
`tests/model/stream.pml` has no bundles.
