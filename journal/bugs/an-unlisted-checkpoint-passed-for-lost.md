# A checkpoint that could not be listed passed for lost

**Found by** a review of the design, and shown by an independent check of the known limits.

**How it showed.** `resume` gave 1, and said that no disk had rank 0's part.

**Cause.** A folder that could not be listed had no parts.

**Fix.** The list of parts has the error. The verdict waits and names it, unless other disks have all parts.

**Test.** `jobs.AnUnlistedCheckpoint.is_waited_for_and_not_taken_for_lost`.

**Cost.** None.
