# A folder that is briefly away ends `resume`

**Found by** an independent check of named runs, as a lead.

**How it showed.** A shared folder was unmounted, and the attempt ended. Every `resume` then exited with 2, after which systemd starts it no more.

**Cause.** A launcher takes it for a mistake in the command if no machine has the run's record. It did so even after its own process had run attempts from that folder.

**Fix.** Such a launcher waits, and says that none has the record. One that has never had ranks still exits with 2, since it cannot tell an absent folder from a wrong path.

**Test.** `jobs.ASharedFolderThatIsBrieflyAway.*`.

**Cost.** To remove a live run's folders no longer ends its `resume`. `gridcast stop` does.
