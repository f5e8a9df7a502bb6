# Lost copies wait for the program's next call

**Found by** independent checks of replay and of the known issues.

**How it showed.** A model computed for 30 s between two calls. Rank 0 died, and a spare had its rank at once. Its keeper died 27 s later, and the restore gave `state_lost`.

**Cause.** Only a restore or a replay remade copies, and both ran inside the program's calls. The window was as long as the slowest survivor's computing, the newcomer's setting up, or the wait for a repair.

**Fix.** Each rank's process has an attendant, which makes those steps as soon as the new map stands. While some rank has no holder, each image that is left on one rank goes to a stand-in.
[The decision](../decisions/remaking-copies-unasked.md) has the design.

**What is left.** A second loss within the time that the copies take to cross the network. No design can close that. [Three other cases](some-lost-copies-are-not-remade.md) are open.

**Cost.** One more thread in each process of a job with checkpoints, which sleeps between losses. A restore after a death has three more short calls before it. After its first death, a job without spares
shares its grid as one with a split does, so a plan that borrows links asks first.

**Tests.** `TwoDeaths` in `tests/engine/safe_copies_test.cpp`, `jobs.ACheckpoint.*` and `tools/check-model mending`.
