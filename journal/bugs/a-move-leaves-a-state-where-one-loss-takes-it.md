# A move leaves a state where one loss takes it

**Found by** two independent checks of histories under load.

**How it showed.** One loss during a move gave `state_lost`, though the checkpoint would have outlived it a moment before. The library starts moves home unasked.

| job | during the move |
| --- | --- |
| 1x3 with a spare, and a rank that goes home | Both states were on one node. |
| 3x3 with a spare column, and two nodes that retire | A state and its only copy shared a column. |
| Meshes with racks, or on four machines | The stand-in was safe from the sender's losses by the map without the mover, but not from all that the old keepers had been. A mover that was a second partner got no stand-in. |

**Cause.** The movers were chosen first, and then the least bad stand-ins, or none.

**Fix.** `make_safe()` compares each image's holders during the move with those before it, second partners included. No more losses may take them all, with the movers or without. If that fails:

1. Half as many nodes move, down to one.
2. That one sends all that it holds to an idle *successor*, which then gets its ranks. Those bytes take the place of its record.
3. An image gets up to three stand-ins, and then the mover too, so that the successor has it.
4. Otherwise the node stays.

Of the 5,023 nodes that whole grids of up to 14 nodes can do without, on up to four machines, none has to stay. An earlier version without the third step kept back some hundreds, such as the first column of a 3x3 mesh.

**A wrong guess.** I first counted only the losses that a job may outlive. One that takes all ranks then hid the smaller ones that it surely does, and the exhaustive check of small grids found that.

Only ranks bring images to a restore. So the successor is first in line for any rank that needs a holder, and whatever loss makes its images matter also leaves such a rank.
An idle node does not hear of every save, so it keeps the images only while each recovery's verdict names their save as the last.

| not taken | why |
| --- | --- |
| Only to decline | Every move on 2x3 with a spare column, and every way home on 1x3, would be declined. |
| Only further stand-ins | They do nothing with two nodes, and cost the ranks memory. |
| To let idle nodes serve a restore | They have no part in the side's calls, and the survey would have to hear them. |

**Cost.** Nodes of a small grid move in more saves. A move by a successor has one more step, which sends two images or more through one port.

**Tests.** `AMove` and `MoveSchedules` in `tests/engine/safe_copies_test.cpp`, `jobs.ACheckpoint.outlives_the_only_other_node_with_ranks_as_one_goes_home` and `tools/check-model safe_moves`.
