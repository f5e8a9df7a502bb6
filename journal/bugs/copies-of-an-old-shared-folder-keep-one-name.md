# Copies of an old shared folder keep one name

**Found by** an independent check of backups, as a lead.

**How it showed.** A shared folder that `b901ad5f` had written was copied to three machines, and the run went on. Once one of those disks was lost, every restore was refused, though each part was on another.

**Cause.** That release's records have no seal, so the copies passed for one shared disk, and their next records sealed that. Ranks that take themselves to share a disk share out the search of it.
Here the machines were on one host, so each missed parts that only it had. On any hosts, one stale copy would have been all of the run's disks.

**Fix.** A run's only disk counts as a copy if its checkpoint's record has no seal. Each copy then takes a name of its own. A folder that is still shared takes one new name.

**Test.** `jobs.AStoredOcean.resumes_from_a_copy_of_its_shared_folder_on_every_machine`.

**Cost.** The first restore from such a folder writes the checkpoint again. Copies that a later release has already resumed keep their one name.
