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

## The system had no margin

The same seed failed again under three changes that only shifted its timing. We rebuilt the first, which is `b9a07754` with `kPromptFirstSurveys` at 0. Link 82-93 held 36,957 bytes, which take it 2.96 s. But its node had
measured 12,295 B/s for a true 12,500, and so reckoned 3.01 s. Four other links' measures lay from 2% under the truth to 11% over it. A link is now given up only if 88% of its backlog needs the timeout, which is the margin that all
judgements of a rate have. A recovery may so wait 3.4 s behind a link, where it was 3 s. The tester is unchanged.

Of the family's first 1,501 seeds, 273 have real links of 250 kB/s. Two of those failed before: this one, and 540. Under later timings both had another complaint, of a link that was dropped a second after its heal.
One still held 33 kB, at a measured 7,499 B/s for a true 7,500 before the heal. The node was right: the simulator let a packet finish at the rate at which it had begun, which can take seconds. The rest of it now
crosses at the new rate, if that is higher.

Yet another timing had this seed drop link 98-109 with only 4.8 kB left to carry. A short packet had waited 3.15 s behind 38 kB that were no packets of its session, and `SilenceTest` took that for a single packet that needs
the timeout. Its count now begins again once a long packet has crossed. With that timing, the seed failed before and passes now.
