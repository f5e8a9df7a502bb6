# Disks weaken the copies in memory

**Found by** an independent check of where copies lie.

**How it showed.** A 3x4 mesh had a column of spares, checkpoints on disk and a `disk-interval` of an hour. Node 1 died, and then the rest of its column, which cut column 0 off.
The restore succeeded, but with the first checkpoint. With checkpoints only in memory, or if the column goes at once, it gives the newest. The manual promises that in all three cases.

**Cause.** `Overlap` in `grid/partners.cpp` let no rank of a job with disks keep a second copy for [deaths in turn](a-row-that-dies-in-turn-takes-half-a-mesh.md).
Here the piece that goes on has three of nine ranks, so memory loses some states, and the restore reads the disks.

**Fix.** The exception is gone.

**Cost.** Such a job now needs the memory that it would without disks: here, each rank of column 2 keeps two copies.

**Test.** `jobs.AMeshWithDisks.outlives_a_column_whose_nodes_go_in_turn`, beside its two controls, and `grid.SingleFaults.TakeNoStateOfAJobWithDisksInWhateverOrderTheirNodesGo`.
