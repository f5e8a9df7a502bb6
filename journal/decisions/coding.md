# Fewer bytes on slow links

The main job was within 2% of its bound for raw bytes, so only fewer bytes could make it much faster. [The manual](../../docs/compression.md) says what is built.
[A later entry](coding-short-of-cpu.md) has the AVX2 kernel and today's rule. The fields below are MITgcm's, from its `verification/` folder, and one run of its deep convection. None is in this repository.

## The coder: our own, and not a library

Each 32 KiB packet by itself, on one Zen 5 core of a crowded machine, by the thread's CPU time, best of seven. Each cell is the coded size over the raw one, then GB/s to code and to decode.
Ours includes its guess at the type and its checksum. The libraries were told the type, took zero for land, had a bitmap in AVX-512 in front of them, and made no checksum.

| coder | global state, f64 | open sea, f64 | diagnostics, f32 | forcing, f32 |
| --- | --- | --- | --- | --- |
| **Ours, AVX-512** | **.459**; 13.1, 15.8 | **.856**; 7.5, 8.4 | .378; 9.2, 10.7 | **.442**; 7.6, 9.4 |
| Ours, portable code compiled for AVX2 | the same; 2.7, 6.8 | 2.0, 3.4 | 1.8, 3.6 | 1.5, 2.6 |
| Ours, portable | the same; 2.1, 5.1 | 1.4, 3.0 | 1.5, 2.7 | 1.2, 2.2 |
| Bitmap, LZ4 | .552; 3.3, 15.0 | 1.004; 7.6, 21.3 | .443; 7.4, 21.0 | .568; 2.7, 12.6 |
| Bitmap, zstd 1 | .514; 0.6, 2.0 | .961; 0.7, 1.3 | .406; 1.1, 2.2 | .510; 0.5, 1.7 |
| Bitmap, bytes transposed, LZ4 | .499; 2.2, 8.3 | .905; 1.6, 5.9 | .385; 2.7, 7.6 | .494; 1.7, 4.5 |
| Bitmap, bytes transposed, zstd 1 | .481; 0.7, 3.1 | .896; 0.6, 4.1 | **.372**; 0.8, 3.2 | .468; 0.5, 2.6 |

Ours is the smallest on six of seven fields, and with AVX-512 codes 6 to 19 times as fast as the one library that comes near. No library reaches 0.87 on open sea. So ours stays.
Without AVX-512, transposed LZ4 is as fast, and 2 to 12% larger.

- Widths are 0, or from 8 bits up, less a few near the word's own. Then a block is packed by two byte permutations and unpacked by one. The sizes are within 0.01 of a prototype's that had every width.
- The type is guessed afresh for each 32 KiB, at any offset, so a save of mixed parts needs no description. Doubles cut at byte 3 came to .472 against .459. Floats so cut came to .42 to .57 against .38 to .44, since they can pass for doubles.
- My first guess tried other offsets only if the aligned one saved nothing. Smooth doubles cut at byte 6 still save a little, and came to .48 where .42 was due. It now also searches where exponents differ, or lowest bytes agree.
- 300 drawn arrays gave the same bytes on x86-64 and, under qemu, on AArch64. libFuzzer ran 216,663 inputs under the sanitizers, and found nothing.

## When to code

| rule | why |
| --- | --- |
| A port of at most 2.5 Gbit/s | The portable coder is then about four times as fast as the port, or more. 10 and 25 Gbit/s never reach the coder. |
| A real port must first be seen to be slow, over 4 MB of long calls | `bandwidth` is a guess, and on loopback a prototype was three times slower than raw. The transport's own rate starts at 0 and is capped by what has lasted, so by itself it calls every quiet job slow. |
| The transport's rate counts too | Without it, on a host that stole a tenth of the CPU, loopback was taken for slow, and timesteps took 0.40 to 1.01 of the bound. Raw ones under like theft took 0.02 to 0.08. On a crowded machine raw ones are as slow, so I do not know how much of that was the coder's. **This rule came last, and is not measured.** |
| The thread waits for a core under 45% of the time, or 30% to begin again | Idle cores say little: 1,024 nodes fill 32 cores and still gain. The two shares are from reasoning about queues, and were not tuned. |
| One look in 16 after refusals | Random data then costs under a microsecond in 16 packets. |

Positions and credit count plain bytes, and ports and their judges count what crosses, so neither needed a change. Paces did: a reduction of 400 kB on 3x3 took no less time coded than raw,
since its leaves kept to the pace of raw bytes. They now go faster by the share that the call has sent, and it takes under 0.75.

A decoded payload keeps its coded bytes, and goes on as those while it still has its checksum, which slicing and summing clear. A broadcast on 3x3 so codes its vector once, and not eight times.

## Figures

Timesteps of the main job over the raw bound. Real ones are `benchmarks/compression`, three runs of each in turn, on a virtual machine of 32 EPYC cores. Its host took 241 and 337 CPU seconds from two runs, which are marked *.

| case | `off` | `auto` | aim |
| --- | --- | --- | --- |
| Global ocean, simulated at full size | 1.02 | 0.480, with 47% sent | 0.52 |
| The same with `own_part` | | 0.392, with 35% | |
| Open sea, likewise | | 0.873, with 86% | |
| Global ocean, 16 processes at scale 10, one run on a crowded machine | | 0.480, 0.486 | |
| A save of open sea, 16 processes at scale 10, in seconds: two saves a run, on a crowded machine | 2.06 to 2.12 | 1.77 to 1.90, or 0.86 to 0.90 | 0.9 |
| **Global ocean, 1,024 processes at scale 10**: medians | 1.19*, 1.07, 1.09 | **0.88, 0.96*, 1.00**, with 56 to 59% sent | **0.58: missed** |
| Their worst timesteps | 1.35*, 1.09, 1.15 | 0.92, **1.76***, 1.04 | |
| Their CPU seconds a timestep | 101*, 66, 81 | 110, 123*, 119 | |
| 64 processes on two cores, with links of 2 Gbit/s: medians | 10.9*, 8.8, 8.2 | 8.2, 12.6*, 8.1, with 96% sent | no loss |
| Loopback TCP, 2x2: medians | 0.039*, 0.016, 0.018 | 0.017, **0.555***, 0.019 | no loss |
| 128 processes on a machine with a load of 170, one run each | 1.13, 1.14 | **1.26, 1.38**, with 66% sent | no loss |

All digests that were compared were equal, and no run made a second map. The simulated figures were the same before paces were scaled.

**The real main job misses its aim, for want of CPU.** 0.58 of the bound gives 32 cores 88 seconds, and the raw job needs 66 of them while they are half idle. The number of packets, and so of wake-ups, does not fall.
In a profile of 128 nodes the coder and its checksums took about a tenth of all time. Some nodes then stop coding, and a ring goes at the pace of its raw links. Packets twice as long, where data shrinks, are the next thing to try.

Fault schedules with `SHRINKING_DATA=1`: none of 1,000 fresh ones of all families failed, from seed 300,000. At least 230 of them had compressed before a new map.
That was before paces were scaled. After that, none of 399 more failed, from seed 500,000. A campaign of 200 with long calls met my limit of 300 s on a crowded machine, and gave no verdict.

## Not built, or not measured

- Open sea, `own_part`, random bytes and saves on 1,024 real processes. Random bytes take exactly the raw time in simulation, where CPU is free.
- Links of 10 and 25 Gbit/s, and the kernel's links beside Open MPI, whose program takes no `data`.
- A packet that its first sender sends to several nodes is coded for each. One that is cut or joined on its way is coded again.
- The audit has no scenario of its own for compression. It runs with the default.
