# A later restore cannot read an idle disk

**It is open.** `jobs.ARunWithNoName.restores_from_machines_that_have_lost_their_ranks` shows it. It was known from [the design](../decisions/disks-belong-to-machines.md).

**How it shows.** Under `gridcast run`, a rank and its partner are killed together, and spares on other machines take over. Both files of that rank's part are now on machines without ranks, and the restore is refused.

**Cause.** Only ranks read parts, and launchers seat them only as a job begins. A named run begins another attempt for that, and `gridcast run` has none.

**No fix was tried.** Launchers would have to send parts, which is a new protocol for bulk data. Or `gridcast run` would have to start its ranks again, which is what a named run is for. Nothing is lost: the same command resumes the job.
