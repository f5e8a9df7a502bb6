# Schedules overran limits that took no account of their work

**How it showed.** Schedules 1,003,027,653 and 1,011,001,771 ran past their limit on time, and 18 large ones past the campaign's 120 s of CPU time. All ended exact.

**Cause.** The tester's. Both were in a sum on a line of three nodes, over a link of 40 kB/s. The limit allowed for the vector to cross once. The plan is a ring, which sends 4/3 of it, and a sum's order
may not depend on measured rates. The large ones carry 3 to 27 million packets, at 7 to 22 µs each on a crowded machine.

**Fix.** A sum that the nodes report to be running as a ring is allowed that plan's bytes, 2(p-1)/p of the vector. No other call is. Each schedule now has its own limit on CPU time: 30 s, and 30 µs
for each packet that it has carried. That is tighter for all but the large ones, since one schedule could use its whole batch's 120 s.

**Test.** `Bottlenecks.AllowASumThatIsPlannedAsARing...`, `Trial.FindsASpin` and, as before, `Trial.FindsAHangBehindASlowLink...`.

Both seeds now pass, as do all 18 large ones and 2,500 fresh link schedules. A spin planted in the second was ended after 30 s. With all nodes stopped at 100 s, the second fails for a standstill of 30 s, and both for one of 50 s. The first lets 30 s pass, since the system is left a third of the old limit.

An independent check found both limits sound: a ring is left the same slack as any other call. A loop that carries packets without end is now ended only by the campaign's 1,200 s.

**Cost.** None. The library is unchanged.
