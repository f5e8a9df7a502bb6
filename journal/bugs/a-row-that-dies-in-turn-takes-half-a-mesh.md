# A row that dies in turn takes half a mesh

Open. An independent check of the core found it by reading.

**How it showed.** On a 4x3 mesh with checkpoints in memory, node 6 died, and then the rest of its row. The six nodes of rows 0 and 1 went on, and left row 3 out. Once all were back, the restore gave `no_checkpoint`.
If the row goes at once, nobody has a majority, all wait, and the restore succeeds. It showed with a launcher for each row too. A signal to that row's launcher did not show it in four tries, since its nodes then end within one recovery.

**Cause.** `Patches::may_go_on_alone()` in `grid/cut_offs.cpp` asks whether a piece is a majority of the map at the save. But all but one of the lost row's nodes may have left the map first. So exactly half of the grid
can go on after all, and partners were not chosen for that. No restore can remake the copies in between, since a rank has no holder.

**A fix to try.** Count only one node of the lost row among the voters.

**Test.** `jobs.AMeshOfFourRows.outlives_a_row_whose_nodes_go_in_turn`, beside its control.
