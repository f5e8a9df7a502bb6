# Coding where CPU is short

[The coder](coding.md) took the global ocean to 0.48 of the raw bound in simulation, but only to 0.88 to 1.00 on 1,024 processes, and `auto` had lost on overloaded machines.
Ratios are timesteps of the main job at scale 10, over the raw bound. *Zen 3* is a virtual machine of 32 such cores, without AVX-512. *Zen 5* is up to four cores of another, whose other 28 were overloaded.

## The roofline

A timestep decodes 52 GB and codes about 13. It checksums 65 GB of plain bytes and 31 of coded ones. 0.58 of the bound is 2.74 s, of which the scatter, the gather and filling leave
about 2.2 for work: **70 CPU seconds on 32 cores. On Zen 3 the raw job alone takes 64 to 70.** So the coder may cost only what fewer wake-ups save, which is about 7 s.
That would be 9 GB/s for each core, checksums and cold memory included, and one Zen 5 core with AVX2 and a warm cache does 6 to 12. **So 0.58 is out of reach there.**

With fewer nodes for the CPU it is met. On Zen 5, 160 processes on four cores took 0.50 to 0.58 (four timesteps, with no rule on CPU, and with packets enlarged toward those of 32x32), and that is 40 to a core where 1,024 have 32.

## What each change gained

Zen 3 with a quiet host, one run of three timesteps each. Runs of one build differed by up to 0.04.

| build | timesteps | CPU s a timestep | sent |
| --- | --- | --- | --- |
| `off`, two runs | 1.06 to 1.10 | 64, 70 | |
| `auto` as it was | 0.85, 0.86, 0.87 | 104 | 53% |
| The same, with no rule on CPU | 0.92, 0.87, 0.88 | 112 | 48% |
| With the AVX2 kernel, and decoding in small pieces | 0.79, 0.73, 0.72 | 92 | 48% |

The profile showed the portable loops, at 24 s to decode and 8 to code. They now take 14 and 5. Alone, on one Zen 5 core, in GB/s to code and to decode the global boundary field:

| change | before | after |
| --- | --- | --- |
| A kernel for AVX2, which writes the same bytes | 2.3, 5.3 | 8.0, 12.1 |
| Decoding 4 kB at a time and fetching the output meanwhile, into cold buffers | 6.4 | 10.5 |
| The same with AVX-512 | 8.2 | 12.3 |

Small pieces cost AVX-512 about a tenth where all is warm. One allocation for a decoded packet, in place of two, was not measured alone. What is only passed on was already not coded again.
The fuzzer found the new kernel differing from the others on a damaged bitmap. After the mend it ran 247,023 inputs under the sanitizers.

| tried, and not kept | measured | why not |
| --- | --- | --- |
| An emulated port takes two *plain* packets' time ahead | 0.88 to 0.81 with the old loops, and 0.73 to 0.75 with the new | It changes the emulator, and no gain was left. |
| A coded packet wakes its reader only when a raw one would have | 92 CPU s to 85 to 88, at 0.71 to 0.78 | On Zen 5 the sum went from 0.52 to 0.60. |
| Twice both of those | 0.70 to 0.73, in 80 s | Likewise. |
| Packets twice as long | 0.88 to 0.80 with the old loops | A sum's bits follow from them, so they must be those of `off`. |
| Unrolling whole blocks | AVX-512 fell from 10 GB/s to 5 | |

These were a few lines each behind variables, and are not in the history. Not tried: decoding straight into the output, and fusing the sum. A packet must pass its checksum before it is used. The benchmark's making and checking of inputs is outside the timed part, so it was left alone.
My wrong guess was that wake-ups were the gap. A saturated machine merges them by itself: the coded job already had about half as many as the raw one.

## The rule

| change | why | measured |
| --- | --- | --- |
| A node that sends 0.9 of what its port could carry raw codes, however long it waits for a core | That proves that the port sets the pace. Nodes that stopped held whole rings to the raw pace. | Of the global ocean, 48 to 52% is sent on 1,024 processes, where it was 53 to 59. |
| Any other stops once it waits a fifth of its time, and not 45% | A broadcast's root decides for all, and mostly sleeps. | With 64 processes on one core, 76 to 91% was sent, and `auto` lost by up to 40%. |
| It asks the kernel every 100 or 300 ms, and not 25 | Even with 99% sent raw, `auto` took a sixth more CPU. Opening and reading `/proc` showed in the profile. | See the last table. |
| A real link is fast only if it has kept that rate up | TCP's delivery rate shows a token bucket's bursts, so **kernel links of 1 Gbit/s passed for fast**. | On 2x2 at full size: from 3.75 to 3.92 s, to 1.87 to 1.90. `off` takes 4.12 to 4.18. |
| A faster port needs more saved: 3% at 1 Gbit/s, and 8% at 2.5 | The coder's own time. | Not measured. |
| Where the port is seen not to set the pace, a packet must shrink by a quarter | A host's theft, and another node's lack of CPU, show in no count of this node's. | It answers the loss on open sea below, and came after those runs. With 16 processes stopped at random, open sea now goes raw, at 1.56 and 1.60 beside 1.56 and 1.61 for `off`. That gives up a gain: coded, it took 1.41 and 1.47. Simulated, it went from 0.873 to 0.889, and the global ocean stayed at 0.480. **It is not measured under real theft.** |

## Figures

`benchmarks/compression` on 1,024 processes on Zen 3, at `31a71c95`: medians of three timesteps. **The host was stealing**, ever less: the cores waited 1,714 and 410 s for it in the first round, 214 and 236 in the second, and 90 and 49 in the third.

| data | first round | second | third | aim |
| --- | --- | --- | --- | --- |
| Global ocean, `off` | 1.10 | 1.09 | 1.08 | |
| Global ocean | 0.96, and 1.43 at worst | 0.99 | 0.90 | 0.58: **missed** |
| With `own_part` | 0.99 | 0.90 | 0.77 | 0.50: **missed** |
| Open sea | **1.26** | **1.12** | 1.01 | 0.90: **missed, and a loss** in two |
| Random bytes, `auto`; `off` | none; 1.20 | 1.13; 1.12 | 1.09; 1.07 | 1%: the drift was larger |

The digests of `auto` and `off` were equal. The first run of random bytes ended after two timesteps, under the worst theft. I believe that my limit of 80 s ended it, but kept no log.

On Zen 5, three runs of each in turn unless said, as medians. These cores' speed varied by a fifth or more from run to run.

| case | `off` | `auto` |
| --- | --- | --- |
| 64 processes on one core, links of 500 Mbit/s, global ocean | 3.02, 2.80, 2.70 | 2.56, 2.65, 2.80, with 93 to 96% sent |
| The same with open sea | 2.64, 2.66, 2.89 | 2.96, 3.07, 2.70, with 98 to 99% sent |
| 64 processes and 12 busy loops on two cores, one run, with the first change of the rule alone: global; open sea | 1.06, 1.17; 1.03, 1.02 | 0.64, 0.59; 0.90, 0.88 |
| Loopback TCP, 2x2 | 0.030, 0.029, 0.034 | 0.038, 0.036, 0.031, with nothing coded |
| The same, with processes stopped at random for about half of the time | 0.155, 0.243, 0.190 | 0.127, 0.218, 0.166, with 98 to 100% sent |
| A save of open sea, 16 processes, one run | 2.05 s by the bound | 1.76 s, or 0.86 |
| 4x4 kernel links of 100 Mbit/s, after the first timestep | 4.64 s at best | 2.12 s, and once 5.1 |

On 8x8 kernel links of 100 Mbit/s, with the global boundary field in every step and on a machine with a load of about 100, six timesteps took 2.48 to 5.73 s, and tuned Open MPI's 5.71 to 7.93.
The medians' ratio is **0.63, where the aim is 0.55**. On four cores alone, before the mend for token buckets, it was 8.3 s against 5.6. The run on an idle machine failed, since my time limit had left its grid up.

A second try, at a load of 45 to 140, missed it again. In one round, five timesteps took 2.32, 2.33, 3.94, 5.06 and 7.59 s against 5.61 to 6.61, which is 0.62 by the medians. In another, both took 8 s, which is about 1.
The two best are 0.41 of Open MPI's best. The slow ones had no new map and no link down, and most had a scatter that was still coded, so I take them for a lack of CPU: the run needs about five cores, half of them in the kernel. No run had those to itself.

A save of open sea took 1.76 s against 2.05 simulated on 16x17, and 1.77 against 2.06 on twelve real processes, in each of three runs in turn. Both are 0.86.

**Not measured:** a save on 1,024 processes, and 10 and 25 Gbit/s, where the coder is never called. No run here was quiet enough to show a loss of 2%.

## Under faults

The audit's `coding-*` jobs have inputs with land, and a long call's bits are compared with a run that has no faults and `compress` off. 15 of them and `quick-coding` had over 400 faults, and no breach.
That was before the last change of the rule. After it, none of 148 simulated schedules with `SHRINKING_DATA=1` failed, from seed 700,000.
Nine tests had set `compress off`, since their constant inputs shrank to nothing. They now have rough inputs and the default.

**The new rule failed a fault test once.** `jobs.BehindAFirewall` drops packets over 1,500 bytes, and found that its sum passed all the same. By reading, its link seemed slow, probably from load, and its constant inputs were coded
into packets that short. Its program now sums random bits, which no coder shortens. Other tests with constant inputs may lose their load in the same way.

## Measured later: hogs and fast links

No rule was changed for these. They are from quiet Zen 3 hosts, as ratios to the raw bound.

| case | `off` | `auto` |
| --- | --- | --- |
| 1,024 processes, global ocean, one run | 1.06 to 1.07, on random bytes | 0.83 to 0.84 |
| Beside hogs that take 15% of each core in bursts of 10 ms, one run each: open sea | 1.22 to 1.26 | 1.14 to 1.18, with 89% sent |
| The global ocean | | 0.87 to 0.89 |
| Emulated 2x2 at 10 Gbit/s, global ocean: medians of three runs | 1.053, 1.053, 1.060 | 1.069, 1.053, 1.048 |
| At 25 Gbit/s | 1.72, 1.78, 1.71 | 1.66, 1.70, 1.76 |

Beside the hogs the nodes were kept from seeing their wait for a core, as a host's theft would hide it. That is only a stand-in for theft. On the fast links nothing is coded.

In the coded broadcast a core is 94% busy. Decoding is 15% of that, and checksums and copies 15%. Most of the rest is waking, with 1.3 packets each time.
What is passed on is not coded again, and a router's checksum reads bytes that its copy needs anyway. Even at three packets for each wake-up, I calculate 0.63.
