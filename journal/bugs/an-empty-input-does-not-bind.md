# An empty input does not bind

An independent check of the launcher found it by reading. It is open.

**How it showed.** A named run began with no standard input. After a power cut its first host had a file, and its sum went from 3 to 1003.

**Cause.** The mark says `empty`, but `may_be_the_same()` lets any input follow that, and the first host is given its own.

**Test.** `jobs.AfterAPowerCut.a_run_that_had_no_input_takes_none`.
