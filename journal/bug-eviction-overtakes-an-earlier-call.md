# A later call gave `evicted` while an earlier one was still open (open)

**How it showed.** An independent check saw it twice, in the job of its seed 420021, among 36 jobs. That breaks the promised order (O1). No data was wrong.

**Cause.** By reading only: once one outcome has shown that the incarnation is over, `Session::issue()` fails a new call at once, though the outcomes of earlier
calls may still be on their way. `24e4f93` has the same code.

**Fix.** None has been tried.

**Test.** None yet.

**Cost.** None.
