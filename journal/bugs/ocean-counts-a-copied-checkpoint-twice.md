# The ocean counted a copied checkpoint twice

**How it showed.** An independent tester copied a rank's good checkpoint over its other one. The job started from step 0, and overwrote them all. If another rank lacked that step, the ranks
started from different steps, and a wrong sea was printed and drawn.

**Cause.** A step counted as common if there were as many files of it as ranks. Nothing checked that a step was in its own file.

**Fix.** A copy in the other file's place is ignored. If it is the only one of its step, the job ends with 2, and says where it belongs.

**Tests.** `jobs.OceanFiles.a_checkpoint_that_is_copied_over_the_other_counts_once`, `nor_does_it_make_up_for_another_ranks` and `a_checkpoint_that_is_only_in_the_others_place_is_not_overwritten`.

An independent tester reran both cases three times: the job went on from the right step, and ended with a calm run's bits. So did eight runs on two to five machines, under kills, pauses and cuts.
