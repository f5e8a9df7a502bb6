# Partners ignore a lost idle row

An independent check showed what [the fix for meshes](a-lost-row-cuts-off-its-copies.md) had left.

**How it showed.** A 7x2 torus lost its last row, of idle spares, and went on saving. It then lost row 1, and row 0, which that cuts off. Eight of twelve nodes lived, but the restore gave `no_checkpoint`. A mesh outlives the same.

**Cause.** Partners went by the first map of an era, and the loss of an idle node begins none. So every later save still counted on the way round the torus.

**Fix.** In each blocking save, rank 0 looks whether its map gives other partners, and if so tells all (`checkpoint/new_partners.cpp`). That covers cuts too, and brings partners near again after a repair.
To begin an era instead would have failed a call for an idle spare's death.

**Test.** `jobs.AnOpenedTorus.so_does_a_torus_without_its_idle_row` and `engine.NewPartners.*`.

**Cost.** Rank 0 asks its node one question in each blocking save, whose agenda has one more word. Each change of partners takes a short broadcast.

**Requests.** `start_save()` is one collective, and at first could not change partners. But all nodes commit a call under one map. Each now tells its ranks that map's damage when a save succeeds, and the next save goes by it.
`a_torus_without_its_idle_row_outlives_a_row_though_no_save_blocks` fails without that. The first request after the change still has the old partners.

Two other ways were thought through and dropped. A hidden second collective would put ranks' numbers out of step after a mismatch.
To choose as if all idle spares were dead would send every copy half way across a torus with a column of spares.
