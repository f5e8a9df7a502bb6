# A relative archive followed the ranks' script

**Found by** an independent check of a site's set-ups.

**How it showed.** The script went to a scratch folder, and the archive with it.

**Cause.** Each rank made the path absolute for itself.

**Fix.** The launcher does, for jobs with and without a name.

**Test.** `jobs.AnArchive.is_where_the_command_says_though_the_ranks_script_goes_elsewhere`.

**Cost.** None.
