# The disks of machines without ranks are not read

**Open.** The three tests `jobs.DisksWithoutRanks.are_read_*` show it.

Independent checks of the disks and of the known limits found it. Ranks had moved to machines of spares, and the power failed. The next restore was
refused, with no disk lost or with one. It lacked a majority, or both files of a rank.

By reading, only ranks survey and read disks (`client/disk_restore.cpp`), and they begin at their homes. A named run's `choose_founders()` gets ranks
onto spares only by calling other machines absent. It cannot do so to a machine that is in the record, nor to the middle of a mesh.
[A run that is created on a machine of spares](run-created-on-a-machine-of-spares.md) has the same cause.
