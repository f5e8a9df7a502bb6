# MPI_Accumulate into a row changed the first row

An independent check of the MPI fixes found it, under `--mpi` with Open MPI 4.1. A sum into a row of a subarray went to the array's start, at any length, with code 0.

**Cause.** For a datatype without gaps, the target's side of `osc pt2pt` takes the lower bound for the first cell. A subarray's lower bound is that of the whole array.

**Fix.** Where the two differ, the drop-in gives the host a resized type whose lower bound is its first cell. `MPI_Get_accumulate` already goes in pieces of such types.

**Test.** `provider.SideRoads.an_accumulate_into_a_row_of_a_subarray_changes_that_row`. **Cost.** One more datatype for each such call.
