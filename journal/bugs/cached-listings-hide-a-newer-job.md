# Cached listings hid a newer job from an older one

**Found by** reading, as a limit of NFS with its default caching.

**How it showed.** A second job restored and ended while the first ran. The first went on confirming, and removed the checkpoint that the second's record named. That record was the newest, so every later restore was refused.

**Cause.** Jobs learned of each other's claims and records only by listing the folder.

**Fix.** Both are also noted in one file, `disk/attempts`, which each listing opens. NFS promises that a file which is opened shows what others wrote before closing it.

| considered | why not |
| --- | --- |
| Looking a newer claim up by its name | Its nonce is unknown, and NFS caches the absence of a name too. |
| Removing the older job's claim | The newer job's listing may be stale as well. |
| One line that is replaced under a lock | A frozen job could hold the lock, and that is the job to be fenced off. |

Each attempt has its own row. Only two that took one number race for it, under a lock for which neither waits over a second.

**Tests.** `jobs.AFolderWithCachedListings.is_safe_from_an_older_job`, whose cache is a preloaded `readdir()`, and `AClaim.CountsThoughNoListingShowsIt`. No real NFS mount was tried.

**Cost.** One more file to read in each listing, and one more sync in each attempt. Earlier releases ignore the file, so a job of theirs is still fenced off only by listings.
