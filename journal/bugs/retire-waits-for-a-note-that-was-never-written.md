# `retire --wait` waits for a note that was never written

**Found by** an independent check of the fix that has this command wait for the launcher's list of retired nodes. With the temporary folder full for 10 s, it waited 121 s, and denied a retirement that had happened.

**Cause.** The launcher wrote that list once, and ignored a failure.

**Fix.** It tries again in each tick. With no free inodes, the node's own note of its move can still be lost.

**Test.** `is_waited_for_though_its_note_could_not_be_written_at_first`, which failed without the fix.
