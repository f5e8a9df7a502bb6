# With a given placement, a state and its copy shared a machine

**How it showed.** An independent check of the core ran 6x3 on three machines with `--placement rows`, which the manual says need not be true. One machine's loss
took the checkpoint, and the job started over, in 4 of 4 runs.

**Cause.** Partners avoided the machines of the placement that plans use, and a given one replaces what the launcher has found. Ranks that were started by hand knew no
machines at all, unless they were given a placement.

**Fix.** The real machines travel apart, in the setting `real-machines`. A launcher sets it, an exchange finds it, and by hand it is read from the hosts in the address file.
A given placement is still avoided, since it may know of hosts that share a computer, but only after machines, rows, columns and racks.

Ranks under a launcher could have read the address file too, with no new setting. But that file changes when a standby takes a place, and all ranks must choose the same partners.

**Test.** `jobs.Copies.they_go_by_*`, which both failed without the fix, and `grid.Partners.HeedAPlannedPlacementOnlyWhereThatCostsNothing`.

**Cost.** Such a job's copies now cross between machines, as those of a job without a placement do. Neighbours compare `real-machines` in a job that keeps checkpoints. So a rank that is started by
hand, with an address file that groups the nodes otherwise than its neighbours' does, is refused until it is given their value. No stored format changed.
