# `--verify` passed a checkpoint that lacked a rank

**Found by** an independent check of going back, backups and archives.

**How it showed.** With `rank-2.partial` in place of `rank-2`, it said "verified".

**Cause.** Only the start of a name was matched. The same search passed over folders, records and descriptions that it
could not read, if others had the like.

**Fix.** A name is a part's only if we would spell it so. Whatever cannot be read is a flaw, and fails the verification.

**Test.** `jobs.ABackup.with_a_rank_under_another_name_is_not_verified`,
`with_no_whole_description_fails_the_verification_of_all`, and
`jobs.AnUnlistedCheckpoint.passes_no_verification_though_other_disks_have_its_parts`.

**Cost.** None.
