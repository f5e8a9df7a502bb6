# The disks of machines without ranks did not vote

**Found by** independent checks of the promises, of named runs and of the disks, each with a case of its own.

**How it showed.** Saves were refused with "only 1 of the run's disks":

- Of three machines, one had only spares. Another was lost.
- Two machines of three rebooted in turn. The first was back in the job, but had no rank yet.
- Two machines of five were replaced by machines of spares. They returned together, and their ranks went home.

**Cause.** Both the votes and the next voters were the disks that ranks had just written to. So a machine of spares was in no set, a set shrank for a mere absence, and ranks that moved could leave its majority behind.

**Fix.** [An idle machine's launcher votes for its disk](../decisions/how-idle-disks-vote.md), and `storage::choose_voters()` takes every disk that is here.

**Tests.** `jobs.DisksWithoutRanks`, `jobs.AnIdleDisk`, and `Voters` in `tests/storage`.

**A test that was wrong.** While this was built, the short week failed once with "it went back past a checkpoint on disk", from step 300 to 275. It took any three new records for three checkpoints.
But a change of voters writes two records of one checkpoint, and a move that interrupts it another. By its log, ranks had gone home at step 325, and the power failed at 400, before a later checkpoint could be written. It now reads which checkpoint each record names.
