# The emulator: bytes early, times exact

## The problem

1,024 processes share 32 cores, and each must pace five queues in wall-clock time. The prototype paid
about 30 us a packet and kept half to nearly all of the cores busy. A timestep is two to three million
packets, and may cost 60 CPU seconds. Wake-ups are most of what a packet costs.

## Options

These were compared by counting, not built side by side.

| design | wake-ups a packet and hop | what a late wake-up costs |
| --- | --- | --- |
| Hold a packet until its last bit is due, then write it. | 2: the sender's timer, the receiver's socket | It adds up along a route, so a hop costs more than its latency. |
| One process that emulates every link. | 2, and two more copies | It is a master, and a paused node would go on forwarding. |
| **Write it when its transmission is scheduled, with the times at which head and tail arrive.** | 1, if the driver can wake the receiver at `needed_by` | Nothing, up to two packets. |

With times in the packet, cut-through is arithmetic. A head goes on at `max(arrival, link free)`, and
a tail cannot leave before it has come. The tail has to be carried too: with heads alone, a link at a
tenth of the bandwidth would be forgotten one hop later.

## What keeps it honest

- A sending port never makes up for anything: a packet starts no sooner than it was handed over.
- A link schedules at most two packets beyond the one that it is sending, *or* makes up two packets of
  a late wake-up for one that arrived meanwhile. The first sketch allowed both, which is four.
- The receiving port lets through the packet that is due and at most two more, however many have piled
  up in the socket. Trusting the stamps alone would let a node sleep for a second at no cost.
- Control packets pay for their bytes by pushing the link's data back.

`tests/fabric/emulator_test.cpp` holds the emulator to its closed forms, within 0.5 us in 1 to 6 ms:
one flow, a long route, two flows on a link, two into a port, two out of a port, traffic through a
router, a relay, and a late receiver and router.

## No link-level credit

Credit from router to router would bound a queue by a constant. It also brings routing deadlock on a
damaged torus, and a control packet for every hop. Every channel has end-to-end credit already, so a
queue holds at most its senders' windows, and a full one stops them. Since a planned link has one
sender, that bound is small. Only `naive` piles 16 windows on one link.

## Loss

Resending a gap needs a copy of every packet until it is acknowledged, on every hop. Instead any loss
takes the link down, and the collective reruns. That makes a short cut cost a rerun (2 s at worst in
the main job), and leaves one path through the code for every kind of fault.

That was later reversed: see [going-on.md](going-on.md).

Writing it showed a hole in that plan: packets that follow a gap can reach their reader before the
recovery does, when a router holds them for a map that it has yet to install. So each data packet also
carries its position in its stream, and a reader drops whatever follows a hole.
