# Partners ignore a lost idle row

Open. An independent check showed what [the fix for meshes](a-lost-row-cuts-off-its-copies.md) had left.

**How it showed.** A 7x2 torus lost its last row, of idle spares, and went on saving. It then lost row 1, and row 0, which that cuts off. Eight of twelve nodes lived, but the restore gave `no_checkpoint`. A mesh outlives the same.

**Cause.** Partners go by the first map of an era, and the loss of an idle node begins none. So every later save still counts on the way round the torus.

**Test.** `jobs.AnOpenedTorus.so_does_a_torus_without_its_idle_row`, which is expected to fail.
