# A leader keeps every page that its rings have ever used

**Found by** an independent check of the promises, once.

**How it showed.** With sums of 32 MB on 3x4, two ranks a node, two cuts and some pauses, a leader held 55 MiB beyond its program's buffers. The audit allows 48.

**Cause.** The rings of its links over shared memory, which no account of [a leader's memory](../decisions/packet-memory.md) had counted. A ring could hold 64 packets of any size. Each pause filled some, each cut sent the data
through others, and a page that was once touched stays with both processes. A repeat held 53 MiB: 34 of rings, 10 of programs' files, 5 shared with the other rank, and 2 private.

All-to-alls did worse, at 65 MiB. A pause fills the windows of all trades at once, both ways, and those came to 16 MiB.

**Fix.** No packet begins beyond a ring's first 768 KiB, so eight rings take 8 MiB. What does not fit waits with the sender, in memory that all its links share. An exchange with over eight peers has a quarter of its windows, but at least a packet each.
Those two jobs then held 30 and 31 MiB.

**The audit's check** had been loosened: it took the most that a leader ever mapped of its ranks' memory off the leader's peak, whenever that was. Borrowed memory is now constant between two mappings, and each such stretch has its own peak (`audit/client/footprint.cpp`).
