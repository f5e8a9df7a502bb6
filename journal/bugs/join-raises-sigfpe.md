# join() raised SIGFPE with floating-point traps on

**How it showed.** It was a lead from an independent check. With all traps on, the test's job ended with SIGFPE.

**Cause.** Settings are read on the program's thread, with inexact arithmetic.

**Fix.** `join()`, `preview()` and `Standby` use standard arithmetic, and put the program's back.

**Test.** `jobs.UnusualProcess.joins_with_all_floating_point_traps_on`, which fails without the fix.
An independent check found that `gridcast_set_deadline` did the same. It now holds the traps back too, and
`sets_a_deadline_in_c_with_all_floating_point_traps_on` fails without that.

**Cost.** None.
