# Small requests pinned large buffers

**How it showed.** In an independent check, twenty requests of 8 bytes, between sums of 32 MB in place, took 653 MB.

**Cause.** A request took the rank's spare buffer whatever its size, and the next large call made another.

**Fix.** A request takes the spare only if that is at most twice what it needs. The same check now takes 47 MB.

**Test.** `jobs.UnusualProcess.keeps_small_requests_small`, which fails without the fix.
An independent check read the fix and reran the first case, which held.

**Cost.** A request of under half the spare's size allocates afresh.
