# Under MPICH, MPI_Mrecv crashed

The crash was known, and an independent check of the clients found its trigger: `MPI_Mprobe` from any rank on a duplicate, and then a receive into a padded type.

**Cause.** MPICH's way to receive without packing indexes a table with the probe's source, which is -1.

**Fix.** The launcher turns that way off. The provider takes one stretch of memory a message, so it could serve only such types.

**Test.** `provider.SideRoads.a_message_that_was_probed_from_any_rank_goes_into_a_padded_type`. It failed without the fix only with `OTHER_MPI`, as MPICH 5 is not in CI.
