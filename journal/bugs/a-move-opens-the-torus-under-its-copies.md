# A move opens the torus under its copies

An independent check of the core found it by reading.

**How it showed.** A 7x3 torus with a column of spares retired row 1. Row 3 was lost before the move's restore had ended, which cut row 2 off. Twelve of eighteen nodes went on, but the restore gave `no_checkpoint`.
The same loss after that restore does no harm. The test holds the restore back. With states of 4 MiB on links of 50 Mbit/s it showed without that.

**Cause.** The save's partners, and the stand-ins of `entrust()` in `checkpoint/hand_over.cpp`, are chosen by a map that still has the movers. That is a whole torus, where neighbouring rows are safe.
Without the movers it is a mesh, where they are not. That also hits images with which no mover has anything to do: row 2's copies are on row 3.

**Fix.** `choose_stand_ins()` goes by the map without the movers, and also gives a third copy to each image whose partner is unsafe there. The steps are as they were.

**A failed attempt.** That alone passed the exhaustive check and failed the real job. The row's idle spare had gone at once, which changed no partner, so the ranks had not been told of it. Rank 0 now tells its map with the movers.

**Test.** `jobs.ATorusThatRetiresARow.outlives_another_row_during_the_move`, beside its control, and `grid.SingleFaults.TakeNoStateWhileANodeRowColumnOrMachineRetires`.

**Cost.** A move that opens a torus sends nearly every image once more, about half way across the grid.
