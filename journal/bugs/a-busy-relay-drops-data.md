# A busy relay drops data, with no fault

**Found by** an independent check of [the bound on relays](pause-in-an-all-to-all-fills-a-relay.md).

**How it showed.** On an emulated mesh with `forwarding = port`, each rank traded with six others, half the line away. Results were exact. These are real processes on a busy host.

| | seconds, without the bound | with it | a node's bytes sent again, at most |
| --- | --- | --- | --- |
| 1x16, 2 MB a message | 4 to 8 | 5 to 10 | up to 1.7 times all |
| the same, on four communicators at once | 14 to 39 | 77 to 92 | five times all |
| 1x32, 1 MB a message, one run | 12 | 53 | five times all |

**Cause.** `TransitAccount` assumes that a relay is full only while a neighbour pauses. But the streams' windows together exceed its 8 MiB wherever it is the bottleneck.
A writer sends a dropped packet again and keeps its window, so the relay stays full. Each packet that it drops has already used the ports before it.

**Fix.** Where every node knows the whole pattern, the planner counts the bytes that cross the fullest relay. Trades that are relayed share 5 MiB of window by their lengths, in packets of 16 KiB or more
(`crowd_of()` in `plan/exchange/exchange_planner.cpp`). The relay's bound is as it was. The first and third rows then sent nothing again, and the third took 3 s for 26, in one run each.
It costs such exchanges smaller packets, and so more processor time.

Where a node knows only its own trades, one of h hops takes it that 2(h-1) nodes each send as much as the busiest across one relay (`senders_across_a_relay()`). Both ends can work that out.
The third row with no name had sent five times all again, in 8.4 s, and now sent nothing again, in 3 s, in one run each. Five simulated all-to-alls took 0 to 1.1% longer.

**Still open.** No plan knows of other calls: the second row, simulated, sends 12% again. The estimate knows nothing of cuts: 4x4 with three sent 16% again, with no name.
And a window holds a packet at least, so enough trades still fill a relay.

**Not built.** To drop only for a next hop that stands still would let a busy relay exceed the manual's 8 MiB. To halve a window on each `resend` comes after the first windows have been dropped,
and below half a window the reader gives no credit, so it needs a new message.

**Test.** `jobs.ABusyRelay.passes_long_messages_once`, beside its control. `passes_long_messages_once_if_their_pattern_has_no_name` failed before too. `passes_long_messages_once_if_they_are_of_several_calls` shows what is open.
