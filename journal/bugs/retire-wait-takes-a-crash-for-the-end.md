# `retire --wait` succeeded for a node that came back

**Found by** an independent check of the operator's tools.

**How it showed.** The node crashed before the save, and was restarted. The command gave 0, and the node then took its ranks home.

**Cause.** The command took a closed port for the node's end. Only a node that it saw again was told again.

**Fix.** It waits until the launchers list the node as retired, and tells it again when it is back. If the node stays away for two minutes without having retired, the command says so, and gives 1.

A node that is told also leaves a note with its launcher, which its next process reads. So it retires even if no command waits.

**Tests.** `jobs.ARetiredNode.is_awaited_though_it_crashes_before_the_save_and_is_restarted`, and `retires_after_such_a_crash_though_no_command_waits`.

**Left.** A standby has no such list, so there the command still goes by the port, and may return while the node starts again only to retire.
