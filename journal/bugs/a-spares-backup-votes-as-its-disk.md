# A backup of a spare's folder voted as its disk, and the run went back

**Found by** writing [a model of the disks](../decisions/disks-belong-to-machines.md), and then shown on the real programs.

**How it showed.** A stopped run was backed up while one of its three machines had only spares. That machine later took a rank, and its disk joined the set.
Its backup was put back. Beside one stale disk, and with the newest away, the run went from step 11 to step 9. With an empty folder it waited.

**Cause.** [A copy is told by the seal](a-copy-votes-as-its-disk.md) of its newest `confirmed-` file. That folder had a name but no such file, so it passed for the disk.

**Fix.** Once there is a checkpoint, a disk joins a set only with a record or its parts. So a member that has neither parts nor a record has forgotten them, and counts as a copy (`Votes::blank`).

**A failed attempt.** At first such a folder always counted as a copy. `PowerCuts.AtEveryStepOfASaveLoseNothingConfirmedEvenWithOneDisk` then failed: a run's first record
names disks that have nothing yet, and the power may fail before it has reached them.

**What is left.** Two backups still pass for their disks, since each looks like a power cut that must be survived. One was made between a disk's first parts and its first record, which only earlier releases wrote in that order.
The other is blank, and lies beside a stale disk whose record has no checkpoint.

**Test.** `jobs.AFormerSparesDisk.does_not_vote_if_it_is_a_backup_with_no_record`. `seats.pml` has the stricter rule, and catches the planted bug `a-folder-with-no-record-votes`.
No model has this rule exactly as it is built.

**Cost.** No format or protocol changes. A disk that has lost all its records and parts, but not its name, now counts only if no other is missing.
