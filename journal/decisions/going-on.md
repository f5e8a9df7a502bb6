# Going on after a link fails

## The problem

A timestep has 0.9 s to spare. Any lost packet took its link down, made a new map and reran every
open collective from its first byte, which costs up to 2.2 s. A link that reset faster than a recovery
stopped the job. [emulator.md](emulator.md) chose that, to have one path for every fault.

## Who resends

These were compared on paper, and only the last was built.

| option | why not, or why |
| --- | --- |
| Each hop keeps every packet until the next acknowledges it | Hides resets from the engine. But a cut needs the writer's copy anyway, so there would be two mechanisms, and a router would hold views of a caller's buffer after the call. |
| End to end only, with timers in the engine | Every control message would have to be idempotent. A timer cannot tell a pause from a loss, and a needless copy could still be on a link when the next plan takes it: a conflict. |
| **Links resend control packets, and only the header of a data packet. Writers resend bytes.** | One copy of payload, in one place. |

The header arrives in the lost packet's place, in order, so the reader knows exactly when to ask, and
asks only for bytes that cannot come. No duplicate is ever on a link.

## Under a new map

A collective keeps the plan that it began with, and gets new routes. The verdict says whether any
member had begun, so that those who start later use the old plan too. All commit waves and the lease
on links are simply redone, so agreement's argument did not change: an abort is a rerun whose data
happens to be there already.

Planning the rest of the collective afresh would suit the new map better. It needs a consistent cut
through every stream, and for sums it is forbidden. The price of not doing so: without routers, a cut
early in a `fences` broadcast is relayed to the end, which cost 1.4 to 2.1 s (8x8, simulated).

So a long `fences` broadcast without routers now deals each tree's pieces to three flows in turn, with a third of the window each.
They share a link until it fails, and then take three ways round. For 256 MB at scale 10 on 8x8, simulated, with each of nine links
cut after 0.1 s:

| | healthy | seconds more with a cut | CPU seconds for three calls, real processes over TCP |
| --- | --- | --- | --- |
| one flow | 2.083 s | 0.98 to 1.22 | 25.2, 24.6 |
| **three** | 2.083 s | 0.52 to 0.97 | 28.3, 26.6 |

The CPU goes on three times as many credits, and the real times did not change. A whole window for each flow would save those,
but triple what queues on a slow link. `tree-packing` has many flows already, but is predicted to be 2% slower when healthy.

The first campaign hung in 2 of 3,000 schedules. A communicator that the same decision *creates* may
already have begun a collective on other nodes, and was not told so.

## What keeping a window costs

I guessed 5 to 10% of the CPU. Main job, scale 10, 32 EPYC cores, timed alternately with `20ad715`
([raw](../../results/link-faults/timesteps.txt)):

| the writer keeps | CPU s a timestep, against | timestep, against | with a dead node, against |
| --- | --- | --- | --- |
| every uncredited packet | 139, 98 | 5.9, 5.13 | 6.8 |
| a note of where the output holds it, if it does; flat queues | 95, 93 | 5.14, 5.11 | 5.6, 5.4 |
| and credit to the end of a stream, and spare buffers | | | 5.36, 5.36 |

With 32 processes on a core, twelve packets a node no longer fit any cache. The last row was a
different cause: the snake's 32 short streams were never credited, since their writers needed no more
room. Page faults a timestep went from 29,000 to 940,000, and are now 80,000.

Partial sums could be parked in the output too. That is a cold write all the same, and another lane
may be using those bytes, so I left it.

## A lossy link that is the only way

An independent check found a livelock at 5% loss. New data left behind 270 resent headers, was lost
with them, and joined them. A link with more than 16 resent packets outstanding now takes no data.

## What a new map costs

[first-timestep.md](first-timestep.md) takes a kill and a cut apart, and has what made each cheaper.

## Coming back

A restarted node used to start a recovery at once, and so failed a collective in mid-flight: 1.1 s. It
now asks its neighbours, who wait for a collective to end, or for 5 s. A node whose neighbours are
absent too first waits 1.5 s for them. I thought that this would bring a machine back in two maps, but
a row that restarted in no order over 2 s took six. A node that an admitting map missed now waits
again, and it takes two. A machine that the placement names takes one ([placement.md](placement.md)).
