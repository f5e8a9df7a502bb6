# A leader keeps every page that its rings have ever used

**Found by** an independent check of the promises, once.

**How it showed.** With sums of 32 MB on 3x4, two ranks a node, two cuts and some pauses, a leader held 55 MiB beyond its program's buffers. The audit allows 48.

**Cause.** The rings of its links over shared memory, which no account of [a leader's memory](../decisions/packet-memory.md) had counted. A ring could hold 64 packets of any size. Each pause filled some, each cut sent the data
through others, and a page that was once touched stays with both processes. A repeat held 53 MiB: 34 of rings, 10 of programs' files, 5 shared with the other rank, and 2 private.

All-to-alls did worse, at 65 MiB. A pause fills the windows of all trades at once, both ways, and those came to 16 MiB.

**Fix.** No packet begins beyond a ring's first 768 KiB, so eight rings take 8 MiB. What does not fit waits with the sender, in memory that all its links share. An exchange with over eight peers has a quarter of its windows, but at least a packet each.
Those two jobs then held 30 and 31 MiB.

**The audit's check** had been loosened: it took the most that a leader ever mapped of its ranks' memory off the leader's peak, whenever that was. Borrowed memory is now constant between two mappings, and each such stretch has its own peak (`audit/client/footprint.cpp`).

**Longer calls.** These are the largest leader's MiB for 128 MB in the same job, but over TCP with three link threads, in one to three runs each. About 14 are code, and 4 to 16 are shared with the other rank.

| | before | after | what changed |
| --- | --- | --- | --- |
| Sum; gather; scatter; allgather; reduce-scatter; all-to-all | 39; 30; 26; 31; 32; 35 | | |
| Sum on four ports | 53 to 58 | 38 | Packets have no floor of 62 KiB. The bits were the same. |
| Broadcast | 44 to 47 | 34 | Its wide windows come to 8 MiB at most. |
| Sum by rows and columns | 55 to 59 | | Still open |
| Reduce by rows and columns | 48 to 49 | | Still open |

**Still open.** That sum's windows come to 14 or 15 MiB, and a pause left 10 unread and 11 kept for resending. Halving the rings' budget gained nothing, since each window must hold a few pieces. Shorter pieces would change the sum's bits, and so a run's across an upgrade.
So the manual and the audit have one number, but the verifier still proves only that a node's inlets have 16 MiB of windows. To prove 48 in all, that must come down to about 7, for outlets too, and a dozen algorithms size their packets by it.

**Cost.** Emulated sums of 16 MB on 2x3 took as long as before at 1 Gbit/s, with 2.3 to 2.5 s of CPU for 1.9 to 2.2, on a busy machine. Simulated all-to-alls and calls on four ports take up to 0.3% longer.
On real links, [an earlier trial](../decisions/packet-memory.md) of such short packets made a sum on four ports 1.27 times as slow.

**Test.** `jobs.ALeadersMemory.*`, of which the sum by rows and columns is a known issue.
