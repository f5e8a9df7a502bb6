# On a mesh, one lost row took the checkpoint

**How it showed.** An independent check of the core took row 1 of a 6x3 mesh away for 8 s. Row 0 was cut off and left out too, and its copies were in row 1. A majority lived,
but the restore gave `no_checkpoint`, in 4 of 4 runs.

**Cause.** Partners were chosen by what they share, and not by what a loss cuts off. The same held for a column, a machine or a rack, for one node of a line, and for a torus that earlier
deaths or cuts had opened.

**Fix.** `grid/cut_offs.hpp` works out what each such loss leaves outside the majority. Partners and stand-ins avoid those sets.

The other choice was to let a node that rejoins keep its images, with a version. That costs no time, but saves little: a process that is left out usually exits, and in a job with spares it must.

**Test.** `grid.CutOffs.*` strikes every row, column and machine of all grids up to 9x9, with a search of its own. `jobs.Copies.they_outlive_a_row_of_a_mesh_and_the_row_that_it_cuts_off` failed without the fix.
`grid.Partners.OnAGridWithOneRowAreStillOtherNodes` had expected the bug: on a line of five, node 1 kept the copy of node 0.

**Cost.** A save on a mesh is much slower. The row next to the middle takes nearly half of the grid with it, so all those images must cross the middle, whoever keeps them. By the simulator, with 16 MB a rank and a column of spares:

| mesh | before | after |
| --- | --- | --- |
| 8x9 | 0.13 s | 1.03 s |
| 16x17 | 0.13 s | 2.05 s |

The links at the middle would allow half of those times. A whole torus has the partners that it had. To choose them takes a rank 2.6 ms on 64x65, where it took 1.0, and on such a mesh 42 ms, or 170 after five takeovers.
No stored format changed.

An independent check of this fix found [a second case](partners-ignore-a-lost-idle-row.md).
