# Standbys that are cut off take the run from its hosts

**Open.** `jobs.StandbysThatAreCutOff.leave_a_shared_folder_to_the_hosts` shows it. It needs network namespaces.

An independent check of named runs found it. Two standbys were cut off from two healthy hosts, and all still reached the shared folder. The standbys
founded attempt 2, which ended the hosts'. The sides then took the run from each other about every 10 s, always from the same step.

By reading, `Places::founders()` asks a named run for more than half of its places, and not for most of all machines. It leaves the rest to the disks,
but one shared disk is a majority for both sides.
