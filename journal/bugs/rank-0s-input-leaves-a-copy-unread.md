# A copy goes unread, so that rank 0 keeps its input

**Open.** `jobs.APartsOnlyWholeFileIsOnAMachineOfSpares.to_which_only_rank_0_can_go_with_its_input` shows it.

It was found by reading, as [the seats](../decisions/disks-belong-to-machines.md) were built. Rank 0 has standard input, and is its machine's only rank that could go to the
machine of spares where it last saved. Every part is listed elsewhere too, so it stays at home. If one of those files is damaged, the restore is refused, though that machine has it whole.

To move rank 0 all the same would strand the far more common run whose input is only on the first host. A fix needs the launchers to hear which file is damaged.
Once a person removes it, the seat is needed, and rank 0 goes there.
