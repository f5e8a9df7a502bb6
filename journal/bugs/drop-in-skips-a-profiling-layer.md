# The drop-in skipped a program's profiling layer

**Found by** an independent check of a site's use. A library that gives each half of an ensemble its own world was skipped, and a sum was 4 for 2.

**Cause.** The drop-in is loaded first, and its `MPI_X` was another name for its `PMPI_X`, which goes on to the host's.

**Fix.** `MPI_X` calls the next `MPI_X`, unless that lies in the same file as the next `PMPI_X`. The layer's `PMPI_X` then comes back to the drop-in.

The entry is a template's friend. An assembler label on a template's member was tried first, and GCC 12 ignores it.

**Test.** `OtherPrograms.a_profiling_layer_sees_each_call_before_the_drop_in_takes_it`, under both hosts and in both orders.

**Cost.** One branch in each MPI call.
