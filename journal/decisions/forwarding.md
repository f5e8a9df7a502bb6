# Describing the machine apart from the emulator

## The problem

One setting, `emulate`, said both whether links are paced and whether a node can pass packets on for
free. So the plans that real hardware runs could not be rehearsed with a clock: the simulator ran them
unpaced. Nobody saw that one dead node nearly triples a timestep until it was run on real links.

## What was decided

- `forwarding` is all that a plan knows of the machine, besides its bandwidth and latency.
  `plan::CommTopology` has no field for emulation, so no plan can come to depend on it.
- **The fabric charges relays, whatever the plan says.** With `port`, every data packet of more than
  one hop takes each port on its way. Trusting plans to mark their relays would have worked today, but
  a plan that forgot would then be faster in rehearsal than on hardware.
- **`router` with emulation off is allowed.** The node's process passes packets from socket to socket,
  and whether that slows its own traffic is up to its hardware. With a card for each neighbour it does
  not. Refusing it was the other option, and would have made plans depend on `emulate` after all.
  A quarter of the seeded fault schedules run the two unusual pairings.

## Constants that describe a shared host

The cost model had three. Plans may not ask whether they are emulated, so each now hangs on
`forwarding`: a machine with routers is the main job's, which exists only in the emulator.

| constant | `router` | `port` |
| --- | --- | --- |
| A packet's toll | 2.5 bytes for each node of the grid | 5 us of the link, and at least 192 bytes |
| Packets large enough to outlast a late wake-up | yes | no: a socket's buffer does that |
| The snake's leaves keep pace by the clock | yes | no: a low `bandwidth` must not slow real links |

The 5 us is an estimate of two system calls, and was not measured on hardware. A `port` machine
rehearsed with 1,024 processes on one host then sent 3.6 times the packets at scale 10, and ran out of CPU.
It now gets the larger ones if the placement says so ([slow-links.md](slow-links.md#the-worn-grid)).
Real hardware that declares `router` gets the emulator's larger packets and its pacing.
