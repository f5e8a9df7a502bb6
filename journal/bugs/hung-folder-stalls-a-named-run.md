# A hung folder stalled a named run if the kernel counted no writes there

**Found by** reading. An independent check then showed it on the real programs.

**How it showed.** One machine's syncs hung, and nothing was confirmed in a minute, though spares were free. So it was on any disk that hung before the launcher's first write there had ended.

**Cause.** `HostDisk::hangs()` told a hung disk from a busy one by the device's count of finished writes. NFS, Btrfs, ZFS, Lustre, overlays and tmpfs have none, which left only `disk-timeout`.

**Fix.** Ranks leave a note for each piece of a part that they write, and for each that has reached the disk. A disk hangs if the launcher's short write waits, and neither that note nor the device's count changes.
Without a count it is given 10 s and not 5, since a last sync and other programs' writes show no progress.

**Tests.** In `jobs.OneBadMachine`, `whose_folder_hangs_is_replaced_*` fails without the fix, and `whose_folder_is_only_busy_stays_*` without the note. Both have a tmpfs and preloaded calls. No real NFS mount was tried.
The short week's disk hangs after the first flush again, and not the fifth. The two tests of disks that pause at the start are skipped only if the pause itself was too long, and a place was lost. A launcher that hangs fails them.

**Cost.** On such a file system each launcher writes a short file every 4 s, and not every 150. A machine whose folder finishes nothing of ours for 10 s gives way even if it was only busy, provided that the other disks do not stall.
