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

**Fix.** None yet.

**Test.** `jobs.ABusyRelay.passes_long_messages_once`, beside its control.
