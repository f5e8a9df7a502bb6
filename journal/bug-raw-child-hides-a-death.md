# A child of _Fork hid a rank's death, and the job hung

**How it showed.** An independent check killed a local rank whose child of `_Fork` lived on. All other ranks hung.

**Cause.** A leader and its local ranks knew of each other's end only from their socket, which the child held open.

**Fix.** Each watches a pidfd of the other. An `exec` does not show there, so twice a second a leader also looks whether
a local rank's address space still exists. To other nodes, a dead leader with such a child is still only silent.

**Test.** `jobs.LostPartner.a_raw_child_does_not_hide_*`, for a local rank's death and `exec` and for a leader's death.
All three hang without the fix.
An independent check read the fix and reran the first case, which held.

**Cost.** One descriptor on each side.
