# A shared result changed absent ranks' blocks

**Found by** an independent check of the calls. A death failed a batch in which only one of a node's two ranks had reached the allgather. The next allgather then changed the dead ranks' blocks for the other rank: from zeros to stale values, or the reverse.

**Cause.** A failure hides the result from the rank whose call failed, and from no other. Whether the node cleared the absent blocks followed its first rank alone.

**Fix.** The node clears them only if the result is hidden from all its ranks. A rank from which it was hidden compares those blocks after the success, and if they differ takes a copy of its own, with what it had there.
To hide it from all would change a result outside its rank's own call, and to refuse would end a correct program for one death.

**Test.** `jobs.AnEndedLife.leaves_each_rank_its_own_absent_blocks_in_a_shared_result`.

**Cost.** Such a rank holds a copy of the result, and renews it in each allgather, until the absent ranks are back or its node's ranks fail alike.
