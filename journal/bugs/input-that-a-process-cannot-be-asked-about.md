# Input that a process cannot be asked about

An independent check of the launcher found both by reading. **The first is open**, and no fix was tried. The second went when [spares began to start with no input](../decisions/a-process-starts-with-its-ranks-input.md).

**A late first host that has input ends the job**, even if the program reads none (`jobs.AFirstHostThatComesLate.with_input_ends_no_job_that_reads_none`).
Rank 0 has begun elsewhere, with a pipe on which nothing comes. The launcher cannot see whether it waits there. If it does, to leave it would hang the job, and to close the pipe would give it a wrong input.
Only sending the input between machines would end that.

**A spare is told the size of rank 0's input** (`jobs.WhatASpareIsGiven.has_no_size_if_it_becomes_another_rank`).
Before `join()` nobody knows which rank it will be. Rank 0 needs the true size, for which Fortran's runtime asks at the start, and any other rank would have found 0. One answer cannot be both, and `fstat` leaves no trace by which to refuse the spare later.
