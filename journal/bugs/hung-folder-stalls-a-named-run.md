# A hung folder stalls a named run if the kernel counts no writes there

**Open.** `jobs.OneBadMachine.whose_folder_hangs_is_replaced_though_the_kernel_counts_no_writes_there` shows it. It needs a mount namespace.

It was a known limit, which an independent check showed on the real programs. One machine's syncs hung, and nothing was confirmed in a minute, though
spares were free. With `--disk-timeout 5s` the run went on. The test has a tmpfs and a preloaded `fsync()`. No real NFS mount was tried.

By reading, `HostDisk::hangs()` goes by the device's count of finished writes. Without one, only `disk-timeout` is left, which is ten minutes. It could
count the writes that the job's own processes finish in that folder.
