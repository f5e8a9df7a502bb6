# The disks of machines without ranks are not read

Independent checks of the disks and of the known limits found it. Ranks had moved to machines of spares, and the power failed. The next restore was
refused, with no disk lost or with one. It lacked a majority, or both files of a rank.

**Cause.** At the time, only ranks survey and read disks (`checkpoint/disk_restore.cpp`), and they begin at their homes. A named run's `choose_founders()` gets ranks
onto spares only by calling other machines absent. It cannot do so to a machine that is in the record, nor to the middle of a mesh.
[A run that is created on a machine of spares](run-created-on-a-machine-of-spares.md) has the same cause.

**Fix.** Launchers list their disks' parts, and the first map seats a rank at every disk that has any, under `gridcast run` too. See [the decision](../decisions/disks-belong-to-machines.md).
A launcher took each home's first process for its rank, so it had to learn of the seats as well (`jobs.AHomeThatBeginsIdle.*`).

**Tests.** `jobs.DisksWithoutRanks.are_read_*`, `jobs.APartsOnlyWholeFileIsOnAMachineOfSpares.*` and `launch.Seats.*`.
