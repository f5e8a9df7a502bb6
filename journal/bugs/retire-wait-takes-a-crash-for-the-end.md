# `retire --wait` succeeded for a node that came back

**Found by** an independent check of the operator's tools.

**How it showed.** The node crashed before the save, and was restarted. The command gave 0, and the node then took its ranks home.

**Cause.** The command took a closed port for the node's end. Only a node that it saw again was told again.

**Fix.** It waits until the launchers list the node as retired, and tells it again when it is back. If the node stays away for two minutes without having retired, the command says so, and gives 1.

**Test.** `jobs.ARetiredNode.is_awaited_though_it_crashes_before_the_save_and_is_restarted`.

**Left.** A standby has no such list, so there the command still goes by the port. Without `--wait`, a crash still makes the node forget.
