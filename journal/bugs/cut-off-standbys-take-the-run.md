# Standbys that are cut off take the run from its hosts

An independent check of named runs found it. Two standbys were cut off from two healthy hosts, and all still reached the shared folder. The standbys
founded attempt 2, which ended the hosts'. The sides then took the run from each other about every 10 s, always from the same step.

**Cause.** At the time, `Places::founders()` asks a named run for more than half of its places, and not for most of all machines. It leaves the rest to the disks,
but one shared disk is a majority for both sides.

**Fix.** The folder decides. A live attempt's launchers already touch its claim every 5 s. A side with half of all machines or fewer founds only once that file's time has not changed for 10 s.
No clocks are compared, and safety still rests on the claims alone.

**Rejected.** Asking for most of all machines would strand two healthy hosts whose standbys are switched off. Asking for most of the hosts or most of all gives two quorums that need not meet.

**Cost.** Such a side starts up to 10 s later. It also waits for an attempt beyond the cut that keeps its majority but lacks ranks, until the cut heals.

**Tests.** `jobs.StandbysThatAreCutOff.leave_a_shared_folder_to_the_hosts`, which needs network namespaces, and `jobs.ThePlaces.all_go_to_standbys_*`.
