# A death before a move aborts rank 0

**Found by** an independent check of the core, in a job on a mesh under random kills.

**How it showed.** A node was killed in a save in which another wished to go home. Rank 0 then aborted in `Map::restore()`, with "expected neighbour".
On 3x3 with a column of spares, node 1 retiring and node 4 or 7 killed, the two deaths took a state and its copy. The restore gave `no_checkpoint`.

**Cause,** by reading. The recovery confirms the copy, so the save goes on to choose its movers. That step first takes up the new era. `with_working_links()` then applies the dead holder's working links to the spare that replaced it,
which at the mesh's edge lacks some of those sides.

**Fix.** It passes over sides that the holder lacks. What it then chooses does not matter, since a step of an era that has ended fails on all.

**Test.** `jobs.ADeathBeforeAMove.keeps_the_checkpoint_on_a_mesh`, beside its controls.
