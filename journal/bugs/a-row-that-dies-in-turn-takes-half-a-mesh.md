# A row that dies in turn takes half a mesh

An independent check of the core found it by reading.

**How it showed.** On a 4x3 mesh with checkpoints in memory, node 6 died, and then the rest of its row. The six nodes of rows 0 and 1 went on, and left row 3 out. Once all were back, the restore gave `no_checkpoint`.
If the row goes at once, nobody has a majority, all wait, and the restore succeeds. It showed with a launcher for each row too. A signal to that row's launcher did not show it in four tries, since its nodes then end within one recovery.

**Cause.** `Patches::may_go_on_alone()` in `grid/cut_offs.cpp` asks whether a piece is a majority of the map at the save. But all but one of the lost row's nodes may have left the map first. So exactly half of the grid
can go on after all, and partners were not chosen for that. No restore can remake the copies in between, since a rank has no holder.

**Fix.** `CutOffs` now says of each node, row, column and machine whether the job goes on without it, may go on, or ends, and which pieces can win if its nodes go in turn. Partners avoid the losses in that order.
An exhaustive check, which plays each fault out map by map, showed three more holes in the old rule. It ignored that half of a map is a quorum if it has the lowest node. It ignored single nodes that hold a damaged grid together.
And on a line it avoided a machine for which the job would wait, at the price of a node that the job outlives.

**Failed attempts.** To count only one node of the lost row among the voters mends this case, but not machines of several rows, whose near rows vote against the far side before they die.
With three pieces, the order in which they are cut off matters too. The rule is still a greedy guess at the worst order. It agreed with the check on all its jobs of up to 16 nodes, and 20 for moves. CI runs 12 and 14.

**Test.** `jobs.AMeshOfFourRows.outlives_a_row_whose_nodes_go_in_turn`, beside its control, and `grid.SingleFaults.*`.
The first once failed under load. It stopped the rest of the row as soon as any node had the map of 11, and only row 3 had heard of it by then. Rows 0 and 1 were half of the last map that they knew, and rightly waited.
It now waits until node 0 has that map.

**Cost.** If the piece that can win has under half of the ranks, some of them must keep two copies, and need seven states. A 5x6 mesh with a column of spares is such a case.

## A middle machine of several rows

On a 6x3 mesh with two rows a machine, let row 2 die and then row 3: rows 4 and 5 go on. In the other order rows 0 and 1 do. One copy of row 2's states cannot be in both, so this was first left open.

**Fix.** A rank that some loss could take with its partner gets a second partner (`grid/second_partners.hpp`). Both copies travel in the save's one exchange, so one outcome still confirms everything, for requests too.
A restore surveys and fetches them like any other, and remakes them in one more step. `checkpoints.pml` does not have them: they only add holders of the confirmed image.

| not taken | why |
| --- | --- |
| Letting only one side win | It changes who may vote, and stops jobs that go on today. |
| Keeping them as stand-ins' copies | A move replaces those, and a survey has room for one holder of each kind. |
| A second exchange in each save | A request is one collective, and a death between the two would find the copy missing. |

**Tests.** `jobs.AMeshWithTwoRowsOnEachMachine.*`, `engine.SecondPartners.*` and `grid.SingleFaults.TakeNoStateWhileAnyRankIsLeftAndCostASecondPartnerOnlyIfNoneIsSafe`.
The first could never have passed from the top: rank 0 is left out there, so its next restore rightly gives `evicted`. It now judges the one after that.

**Cost.** On that mesh the outer ranks keep two copies, and need seven states. A rank with two partners sends from a buffer of two more states, since an exchange's messages lie end to end.
Such a job has no stand-ins. In every job, a survey's entries grow from 16 bytes to 24.

## A mesh that is already damaged

The second is chosen after the first, and a damaged mesh can fall into more pieces than two partners cover. That was long only suspected. On a 2x8 mesh with four spares and the link 10-11 cut,
nodes 3 and 11 died in turn, and the restore gave `no_checkpoint` on real processes.

| not taken | why |
| --- | --- |
| A better pair | Of all jobs of up to 14 nodes, 102 ranks were unsafe though some rank outlived each loss. A pair helps 67, each time only with a first partner that is less safe alone, and that one also has the copy on disk. |

**Fix.** A rank gets second partners until no further one would save it from a loss. The survey names one holder of each image, and only that one sends it. Whole grids of up to 12 nodes get no more than before.

**Tests.** `jobs.ADamagedMesh.*`, and `engine.SecondPartners.OfADamagedMesh*`. The exhaustive check now asks that every state outlives every loss that any rank does.

**A wrong guess.** The first case that was tried could not be staged. The exhaustive check lets half of a map go on at once if it has the lowest node, where real nodes wait until the rest are restarted. It errs on the safe side.

**What is left.** If only idle spares go on, no choice of partners helps, and the restore gives `state_lost`. On small grids with many spares in one place that is far commoner: 5,857 ranks of those jobs. Spares would have to keep copies.
A second copy whose keeper moves is not entrusted to anybody, so it is missing until the restore that follows the move.
