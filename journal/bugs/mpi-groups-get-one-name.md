# Two communicators from `MPI_Comm_create_group` got one name

**How it showed.** An independent tester's correct program made a communicator of ranks 0 to 4, and in each step one of ranks 0 to 3. In the fourth step, under both hosts, a long sum failed with
"this subgroup was opened before". With a late rank, it failed as if the ranks had disagreed. No result was wrong.

**Cause.** A twin's name is a hash of the tag, the ranks and a count, and its children's go on from there. Nothing marked where the ranks end, so the fourth making of 0 to 3 was the start of the name for 0 to 4.

**Fix.** The number of ranks is hashed before them.

**Test.** `Calls.a_group_is_not_taken_for_a_longer_one_that_begins_with_it`, under both hosts, fails without the fix.

**Cost.** None, but that such twins have other names than before.
