# Going back destroyed the newest checkpoint beside damaged records

**Found by** an independent check of the fixes to going back.

**How it showed.** Two disks of three had damaged records and sound parts. Going back removed their parts of the newest
before any save.

**Cause.** A disk kept only what its readable records named.

**Fix.** If one cannot be read, it keeps every checkpoint that the new record passes over, with no description.

**Test.** `storage.GoingBack.KeepsTheNewestOnDisksWhoseRecordsCannotBeRead`.

**Cost.** `--verify` without a name reports those folders until they are thinned out.
