# A leader's memory for packets

## The problem

The audit allows a rank 48 MiB beside its buffers and one copy of each. A leader with link threads [held 51](../measurements/verdicts-after-10000-faults.md#a-leaders-memory). Halving each thread's spare buffers had not been enough.

**Wrong guess: that this was the window.** Counters in the same job showed at most 6 to 10 MiB of packets alive in a leader, and once 18, while malloc's arenas had grown to 24 to 36 in the largest. Programs' files take another 13.
Each thread has an arena, which keeps the most that this thread ever held. And the driving thread kept 8 MiB of spares that no other could use.

In far longer calls on four ports it is the window. Its inlets' windows could come to 16 MiB. A node may have 1.5 times that waiting, and keeps as much again of what it has sent.

## The options

| option | |
| --- | --- |
| One arena, by `mallopt` | It would change the program's own malloc. Not built. |
| Map each buffer by itself | A burst beyond the spares would fault its pages in anew in every call. Not built. |
| **One heap for all threads' packets**, behind 1 MiB of spares for each | Kept, with Boost's best-fit allocator. A process without link threads, and so the simulator, allocates as before. |
| **Shorter packets on four ports**, so that windows come to a third | Kept, but not below 62 KiB. With no such floor, a sum of 32 MB on 3x3 took 1.27 times as long. On 2x2, and for broadcasts, it took 0.97 to 0.99. |

## What each gains

The largest leader's MiB, as the audit counts them, in one run each. The sums are on 2x2 with four ports, three ranks a node and four threads, and those are MiB beyond the buffers. Commit `09215c7e` has both changes behind variables.

| | `wiring-ended-230000` | `wiring-ended-91403` | sums of 24 MB | of 96 MB |
| --- | --- | --- | --- | --- |
| Before | 41; 46 | 47 | 50 | 66 |
| One heap | 37 | 37 | 51 | 60 |
| And half the windows | | | 41 | 45 |
| And a third | | | 37 | 36 |

With both changes as kept, five such jobs of the audit needed 28 to 34. On 2x2 that floor leaves a little under half. These are sums on 3x3, with 85 KiB as before. The times are from a busy machine, in five runs in turn, with 62 KiB for 64.

| KiB in a packet | 85 | 64 | 48 |
| --- | --- | --- | --- |
| MiB for 24 MB; 96 MB, with two ranks a node and three threads | 48 to 51; 59 to 60 | 44; 51 | 41; 46 |
| Milliseconds for 32 MB | 106 to 114 | 118 | 156 |

So the last 5 MiB would cost a third more time, and were left. With one port, the sums on 2x2 need 25 and 32. The heap costs no time: on an idle machine, sums of 16 MB took 4.2 and 4.0 ms without and with it on 1x2, 7.9 and 7.8 on 2x2, and 19.2 and 19.3 on 3x3.

The verifier still lets any plan have 16 MiB of windows. So the bound that is proved stays above the audit's allowance, for a plan that fills them in a request whose buffers are both copied.

The floor went later, when [the rings were bounded](../bugs/leader-keeps-its-rings-pages.md).
