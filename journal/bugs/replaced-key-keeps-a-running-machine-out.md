# A replaced key file kept a running machine out

**How it showed.** An independent check of the launcher replaced the key file under a named run. A machine that was then cut off
never got back in. A standby that had run all along won a place, and was refused there.

**Cause.** Each attempt and each place made a new launcher, which copied the user's file again.

**Fix.** The process [reads each of its files once](edited-settings-change-a-named-runs-bits.md), and writes each copy from memory.

**Tests.** `jobs.TheNextAttempt.has_the_key_that_resume_began_with`, `jobs.AStandbyWhoseKeyFileIsReplaced.*`.

**Cost.** None.
