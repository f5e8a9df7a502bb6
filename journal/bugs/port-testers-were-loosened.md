# Two testers of ports and links were loosened

**Who found it.** An independent check, by someone who wrote neither change. Both had been made without a record.

**The wait for `jobs.SlowPorts`' simulations went from 300 to 850 s.** It only catches hangs, and 30 seeds in one process take two minutes of CPU under the sanitizers, so no fault was hidden. But it was
not needed. Each of the same 30 seeds now has a process of its own, and the wait is 300 s again.

**`blight` excused every drop of a real link that had ever been under 11 kB/s**, at any time, even after it had healed. That was less strict than [the promise](../../docs/promises.md), which gives a link up
only if a packet or its backlog takes it `suspicion-timeout`. The excuse now holds only if the simulator's own queue shows that at the moment of the drop, and then for one drop at each end.
The wide excuse had hidden little: of 18 schedules with such a link, in the first 500, 17 never dropped it.

The other one, 6000000149, still failed, as it had before. It drops links of 12.5 kB/s that hold over 38 kB. The promise allows that, since a recovery would wait behind those bytes. The excuse was not widened
to cover it until [later](blight-forbids-giving-up-a-backlog.md).

**Cost.** None.

An independent tester read both changes, and found each at least as strict as what it replaced. The schedules were not run again.
