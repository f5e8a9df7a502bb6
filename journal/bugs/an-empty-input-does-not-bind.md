# An empty input does not bind

An independent check of the launcher found it by reading.

**How it showed.** A named run began with no standard input. After a power cut its first host had a file, and its sum went from 3 to 1003.

**Cause.** The mark says `empty`, but `may_be_the_same()` lets any input follow that, and the first host is given its own.

**Fix.** The first host gives rank 0 no input either, and says how to change that. Its offer no longer outranks `empty`.
A refusal was rejected: it would strand a run that reads nothing, and is resumed from a script that came on standard input.

**Test.** `jobs.AfterAPowerCut.a_run_that_had_no_input_takes_none`.
