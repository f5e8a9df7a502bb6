# The disks of machines without ranks do not vote

**Open.** The three tests `jobs.DisksWithoutRanks.vote_when_*` show it.

Independent checks of the promises, of named runs and of the disks each found a case. In all, saves are refused with "only 1 of the run's disks".

- Of three machines, one has only spares. Another is lost.
- Two machines of three reboot in turn. The first is back in the job, but has no rank yet.
- Two machines of five were replaced by machines of spares. They return together, and their ranks go home.

By reading, `DiskSteps::begin_record_of_parts()` takes both the voters and the next set from the disks that ranks have just written to. So a machine of
spares is in no set, a set shrinks for a mere absence, and ranks that move can leave its majority behind.
