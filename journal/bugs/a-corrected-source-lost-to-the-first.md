# A corrected source lost to the first

**Found by** an independent check of going back, backups and archives.

**How it showed.** A disk that lacked the second name had taken the first one twice. The run restored the first.

**Cause.** Forged stamps counted the commands that each disk had taken, so they tied, and the lowest machine won.

**Fix.** [Going back is a request](../decisions/going-back-is-a-request.md). A disk has only its last one, and disks
that differ are refused.

**Test.** `jobs.ARequestToGoBack.takes_the_name_that_was_given_last_though_a_disk_lacks_it`, and
`to_names_that_differ_is_refused_and_the_newests_name_takes_it_back`.

**Cost.** A correction must reach every machine that took the first name.
