# A power cut soon after a restart stranded MITgcm

**Found by.** An independent check by a user's steps.

**How it showed.** Every attempt started on empty pickups.

**Cause.** `data` was synced, and the pickups that it named were not.

**Fix.** The chosen files and the output before them are synced first, then the record, then the input. See [the shared rules](../decisions/preparing-restarts.md).

**Tests.** `jobs.MitgcmsInputAndFiles.the_chosen_pickups_are_synced_before_data_names_them`.

**Cost.** Those syncs.
