# A death or a save raises SIGFPE under the trap `inexact`

**Found by** an independent check of the bindings.

**How it showed.** A program had [all traps on](join-raises-sigfpe.md), and did no arithmetic. A death killed every survivor. So did a first save to disk, with no fault.

**Cause.** libstdc++'s `path::operator/=` multiplies by 1.5. The library builds paths on the program's thread, under its traps. So it shows only for some depths of folder.

**Fix.** A thread has standard arithmetic for as long as it is inside the session, waits included, and throughout a save or a restore. The program's own is back before `before_stop()` and exit handlers run.

**Test.** `jobs.WithAllTrapsOn.*`.
