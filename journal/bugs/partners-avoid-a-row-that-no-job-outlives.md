# Partners avoid a row that no job outlives

An independent check of the core found it by reading.

**How it showed.** On 2x4 with `--spares 3` and checkpoints in memory, column 0 was killed. Six of eight nodes went on, but the restore gave `no_checkpoint`. With two spares it succeeds.

The same choice piles copies up. With states of 20 MiB, the greatest rank's peak was 5.7 states with a column of spares, 7.8 with one spare, and 12.2 with three. An idle spare's was 0.6.

**Cause.** `Overlap` in `grid/partners.cpp` always holds a shared row to be worse than a shared column or a second copy. So all of row 0 takes rank 4 as its partner, even rank 0, which is above it.
But row 0 is half of the grid and has its lowest node, so no job in memory outlives it. Only machines have an exception for their size.

**Fix.** `Overlap` ranks what two nodes share by [whether the job outlives its loss](a-row-that-dies-in-turn-takes-half-a-mesh.md). The rest are wishes, which the matching gives up before any node keeps a second copy.

**Test.** `jobs.TwoRowsWithSparesInOne.*`, with their controls, and `grid.SingleFaults.CostANodeASecondCopyOnlyIfNoOtherChoiceIsSafe`.

**A mistake in it.** A job does outlive that row if its nodes die one by one, and the row now kept some of its own copies. So the rest went on without a checkpoint.
`CutOffs` now counts such a half among the losses that a job may outlive. Rank 0 is safe from its column only in row 0, and from its row only on rank 4, so it has [two partners](a-row-that-dies-in-turn-takes-half-a-mesh.md#a-middle-machine-of-several-rows).
`outlive_the_first_row_in_turn_with_three_spares` shows it, and `Partners.KeepTwoCopiesRatherThanOneFromTheirOwnRow` has its first grid again.

**Cost.** The copies pile up again, as they must: four states can outlive row 0 only on rank 4. So `need_five_states_a_rank_with_three_spares` is expected to fail. No choice of partners passes both tests.

**What is left.** With disks, if that half is a machine, its copies still [go to the other's disk alone](states-pile-up-on-one-rank.md). To keep them in memory too would refuse every save of a run whose memory is limited as the manual asks, with no fault at all.
The job has its checkpoint on disk, as when that machine dies at once. That is [a limit](../decisions/a-disk-remembers.md#the-machine-with-half-of-the-nodes).
