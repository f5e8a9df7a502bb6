# Cached listings hide a newer job from an older one

**Open.** `jobs.AFolderWithCachedListings.is_safe_from_an_older_job` shows it.

It was a known limit of NFS with its default caching, found by reading. A job learns of a newer claim only by listing its folder
(`CheckpointFolder::require_newest()`).

In the test, a second job restores and ends while the first runs. The first goes on confirming, and removes the checkpoint that the second's record
names. That record is the newest, so every later restore is refused.

The cache is a preloaded `readdir()` that leaves the second job's names out. No real NFS mount was tried, so how long its listings stay stale for a
client that is itself writing to the folder is not known.
