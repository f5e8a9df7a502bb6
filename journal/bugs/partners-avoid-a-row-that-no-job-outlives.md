# Partners avoid a row that no job outlives

An independent check of the core found it by reading.

**How it showed.** On 2x4 with `--spares 3` and checkpoints in memory, column 0 was killed. Six of eight nodes went on, but the restore gave `no_checkpoint`. With two spares it succeeds.

The same choice piles copies up. With states of 20 MiB, the greatest rank's peak was 5.7 states with a column of spares, 7.8 with one spare, and 12.2 with three. An idle spare's was 0.6.

**Cause.** `Overlap` in `grid/partners.cpp` always holds a shared row to be worse than a shared column or a second copy. So all of row 0 takes rank 4 as its partner, even rank 0, which is above it.
But row 0 is half of the grid and has its lowest node, so no job in memory outlives it. Only machines have an exception for their size.

**Fix.** `Overlap` ranks what two nodes share by [whether the job outlives its loss](a-row-that-dies-in-turn-takes-half-a-mesh.md). The rest are wishes, which the matching gives up before any node keeps a second copy.

**Test.** `jobs.TwoRowsWithSparesInOne.*`, with their controls, and `grid.SingleFaults.CostANodeASecondCopyOnlyIfNoOtherChoiceIsSafe`.

**Cost.** A row or machine that is half of the grid, and has its lowest node and most of its ranks, now keeps some of its own copies. If its nodes die one by one, the rest go on without a checkpoint in memory.
`jobs.TwoRowsWithSparesInOne.outlive_the_first_row_in_turn_with_three_spares` shows that.
