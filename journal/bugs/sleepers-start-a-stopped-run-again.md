# Machines that sleep through a stop start the run again

**Found by** an independent check of named runs.

**How it showed.** Two hosts shared a folder, and their two standbys were paused. The run was stopped at a checkpoint, and the hosts exited with 75. The standbys woke, and began attempt 2.
A single machine that was paused through the stop woke and waited for the others for ever.

**Cause.** A run's record is open, stopped or finished. A stop at a checkpoint leaves it open, so that the next `resume` goes on. The stop itself was only in the hosts' gossip, where a standby
believed it for 30 s if it had seen that host at work.

**Fix.** The stop is a fact about processes, and it is on the disks. Each `resume` has a random *life*. Before a launcher exits with 75, it writes down the lives that it has heard of and does not know to have the order.
A `resume` that finds its own exits with 75 (`launch/host/run_pause.hpp`). The disks that confirmed the checkpoint are a majority, so no attempt can be won without seeing the list.
A machine that sees no other disk is told by the messenger that already tells of a finish. The rule of 30 s is gone.

| considered | why not |
| --- | --- |
| A fourth state of the run's record | It cannot tell an old `resume` from a new one, which must go on. Earlier releases would refuse the folder. |
| One file with all lives | Each report of a disk goes to every launcher, so a thousand machines would trade a thousand lists of a thousand. In a shared folder the first writer's list would be the only one. With an empty file for each life that is missing, an ordinary stop writes nothing, lists add up, and a full disk has room. |
| The same for a stop signal that finds no attempt | A machine behind a cut gets that too, and its list would end the majority's live attempt unsaved. |
| A listed life exits whenever it finds the list | A stale disk would end it days after it had rejoined the resumed run. So the list binds only until it has been of a later attempt. |

**Model.** `tools/check-model pauses 2 1 1`, with 1.7 million states, catches the planted bugs `pause-is-on-one-disk`, `pause-ignores-a-claim-that-came-meanwhile` and `claim-removes-the-pause`.

**Tests.** `jobs.StandbysThatSleepThroughAStop.*` and `jobs.AMachineThatSleepsThroughAStop.*`. Five fail on `05d548f0`, and the sixth checks that a sleeper rejoins a run that was resumed.
At first four of them proved nothing: a process that is paused for a moment finds the news in its connections. They now wait until it is missed.

**What is left.** A life that the attempt never heard of goes on with the run, as after a reboot. A request that finds no attempt ends only the machines in reach. Under systemd a stop leaves no messenger.
