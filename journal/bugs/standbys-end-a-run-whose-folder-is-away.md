# Standbys end a run whose folder is away

**Found by** an independent check of the disks' fixes.

**How it showed.** Two hosts and two standbys lost their shared folder just as an attempt ended. In 13 of 16 tries, all four exited with 2. So does one of three hosts beside a standby, if the other two reboot while it waits.

**Cause.** A machine that has had no ranks refuses the missing record. A standby gets a place while its last look at the folder still shows the run. By `Places::failure_to_found()`, those that had ranks then end too.

**Fix.** A machine that has stood by for an attempt knows that the run exists, as one does that has had ranks. Neither refuses the missing record, or ends with others that do. Any other refusal by most places still ends them.

**Tests.** `jobs.AHostThatHasHadRanks.waits_for_its_shared_folder_beside_a_standby` and `jobs.AHostThatHasStoodBy`.

**Cost.** If the folder was removed on purpose, standbys wait too until they are stopped.
