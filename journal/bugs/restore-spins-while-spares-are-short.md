# `restore()` spins past its deadline while spares are short

**Found by** an independent check of the core.

**How it showed.** A job with one spare lost three nodes, and one was restarted. After the next recovery every rank used a whole core, and no call returned, though the deadline was 1 s.

**Cause.** `comm_table_recovery.cpp` compares with the node's own count of homes without a holder, which is 0 on an idle newcomer. So it alone ends the era. The next verdict takes the highest era, and no rank is told. Their steps then fail at once, and `restore()` repeats them.

**Fix.** The count travels in the recovery's report, beside the era, and all nodes compare with the verdict's.

**Test.** `jobs.AJobThatIsShortOfSpares.keeps_its_deadlines_once_too_few_have_returned`.
