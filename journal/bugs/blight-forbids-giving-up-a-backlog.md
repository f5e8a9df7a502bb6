# `blight` forbade giving up a slow link for its backlog

**How it showed.** Schedule 6000000149 failed with "link 130-131 was dropped for no reason". An independent check [of the testers](port-testers-were-loosened.md) found it.

**Cause.** The tester was wrong. [The promise](../../docs/promises.md) takes a link for cut "if a single packet takes it `suspicion-timeout`, or if it is found slow and its backlog would". The tester knew only
the first half. The schedule drops five links. Each had been slowed to 12.5 kB/s and found slow, and by the simulator's own queue held over the 37.5 kB that it carries in a timeout.

**Fix.** The tester excuses that too, and no more: the link is really slow, the end that drops it has found it so, and its true backlog takes the whole timeout at its true rate, with no margin.
The system is unchanged.

**Cost.** None.

**Test.** `BlightSchedule.MayGiveUpASlowLinkForItsBacklog` runs that schedule, which failed before.

An independent tester checked the change. The promise is older than this round, and the excuse goes by the simulator's own rate and queue, so the old test was wrong and the new one is as strict as the promise.
Like the older excuse, it does not ask whether the link has a way round.
