# Asking for the program's break shrank its heap under MPICH

**How it showed.** On a crowded machine, about one job in seven under MPICH hung, or crashed on an address of its heap that was not mapped. With
`UCX_MEM_EVENTS=no`, none of 36 did. Nor did builds from before [blocks were set aside](signal-handler-silences-node.md).

**Cause.** That fix called `sbrk(0)` on the node's threads, outside malloc's lock. UCX replaces `sbrk`. All that was seen fits its setting the break
to what it has just read, which undoes what the main thread has added meanwhile.

**Fix.** The break is read from glibc's variable. Since then, the setting aside has been undone altogether.

**Test.** `the_library_never_moves_the_programs_break`, in `tests/bindings/installed_test.py`, since the race cannot be brought about with certainty.

**Cost.** None.
