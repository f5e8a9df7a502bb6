# A relay beside cuts drops a named pattern's data

**Found by** an independent check of [the fix for busy relays](a-busy-relay-drops-data.md).

**How it showed.** With `forwarding = port`, each rank sent long messages to six others, in a named pattern. Results were exact.
A node sent 47% of its bytes again on a 2x16 mesh with one cut, and 69% on 4x4 with three, in one run each. On a busier host it was as little as 9%. Without the cuts it sent none again.

**Cause,** by reading. `crowd_of()` counts the bytes on a whole grid's plain routes, and not on those that the map leaves.

**Fix.** `crowd_on()` also counts them on the routes that were chosen for the call's first map, and the fuller count sets the windows. A cut in the middle of a call changes only later calls' windows.
It costs such exchanges smaller packets.

**Test.** `jobs.ARelayBesideCuts.passes_long_messages_once`, beside its control.
