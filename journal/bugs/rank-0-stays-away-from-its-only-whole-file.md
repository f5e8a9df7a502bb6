# Rank 0 stays away from its only whole file

**Found by** an independent check of the disks' redesign.

**How it showed.** Rank 0 had standard input, and had moved to a machine of spares. After a power cut its part's other file was damaged. No rank began on that machine, and the restore was refused.

**Cause.** `seat_ranks()` took every other machine to lack the input, so it moved rank 0 only for a part that no other disk listed. A listing does not show damage.

**Fix.** Each launcher tells a checksum of its own input. Rank 0 may also go to a machine that has its part, and the same input as its home. It is still the last rank to be chosen.

**Not taken.** Launchers could read every part, and list only whole ones. That would also help where the machine is no longer given the input. But it reads a checkpoint twice, and a machine that is busy with that counts as away.

**Tests.** `jobs.APartsOnlyWholeFileIsOnAMachineOfSpares.to_which_only_rank_0_can_go_with_its_input`, and the same with no name.

**Cost.** A launcher's status has one more word.
