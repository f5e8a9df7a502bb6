# A failure that nobody looks at

**The problem.** An independent check dropped the `Outcome` of a failed sum. The program went on with
zeros, printed nothing and exited with 0.

**At compile time**, `Outcome`, `Split`, `Request` and every C status are marked as results that must be
used. That misses an outcome that is stored and never read, and a request that nobody waits for.

**At run time** the options were to abort, as LLVM's `Error` does, to log every failure, or to log the
unseen ones. Aborting turns one careless rank into a death for the job, and logging all buries the line
that matters under those that a program handles. So all copies of a failure share a flag, and the last
one logs it if nobody has looked. A success carries no flag, and costs nothing. Leaving the job logs
those still held, since `exit()` destroys no local variable.

**What it cannot see.** A C status is a plain number, so the look is `gridcast_last_outcome()`, and a
program that reads only the status gets a line that it does not deserve. That seemed better than silence
for one that reads neither. Fortran's `outcome` is plain data too, and passing it counts as a look.
Without it a failure stops the program.
