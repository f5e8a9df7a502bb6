# A long MPI_Get_accumulate changed the wrong cells

An independent check of MPI programs found it under `--mpi` with Open MPI 4.1. On a column of 3,000 doubles it fetched and changed other cells, and could corrupt the heap.

**Cause.** Where the call does not fit in one message of 8 KiB, the target's side of `osc pt2pt` swaps the target's datatype and its elements' type. A type with no gaps that begins at an offset suffers too.
So does a short call whose datatype has a long description.

**Fix.** The drop-in cuts such a call into pieces that fit. MPI makes it atomic only element by element, so that is allowed. Open MPI's own convertor tells where the elements lie.
One call for each stretch of memory would need no new datatypes, but a displacement counts in the target's unit, which need not divide a stretch's offset.

**Test.** `provider.SideRoads.a_long_get_accumulate_with_gaps_fetches_and_changes_its_own_cells`.

**Cost.** One message for each 256 doubles. An `MPI_Rget_accumulate` of several pieces waits for all but the last.
