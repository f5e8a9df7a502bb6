# An old torus's checkpoint restores on a mesh

**Found by** an independent check of the known limits. A checkpoint of `05d548f0` from a torus restored on a mesh without `any-grid`, and the job gave 0 with another result.

**Cause.** Records from before 0.4.0 have no mark of `wrap`, and fitted both.

**Fix.** A named run's record has its `wrap`, and that now counts. Any other such checkpoint counts as a torus's, which is the default.

**Cost.** An old mesh's checkpoint with no name needs `any-grid` for one start.

**Still open.** An old mesh's checkpoint with no name restores on a torus. Its files do not differ in any fact from those of an old torus, which must open with the command that made it. So no rule can refuse the one and take the other.

**Test.** `jobs.AnEarlierRecord.of_a_torus_is_refused_on_a_mesh` and its neighbours. `of_a_mesh_is_refused_on_a_torus` is the known issue.
