# A backup with damaged records voted as its disk

**Found by** a review of the design, and shown by an independent check of the known limits.

**How it showed.** Step 4 was restored after step 25 had been confirmed.

**Cause.** The seal that shows a copy is in the record. A record that could not be read meant "no copy".

**Fix.** That fact has a third value. Such a disk counts as a copy does, only if none of the run's disks is missing.

**Test.** `jobs.ABackup.whose_records_cannot_be_read_does_not_vote_as_its_disk`.

**Cost.** A true disk with both files of its newest record damaged no longer helps to make a majority while another is
away.
