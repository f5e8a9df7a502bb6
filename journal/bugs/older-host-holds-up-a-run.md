# A host that missed an upgrade held up the rest

An independent check of upgrades found it. Of four hosts and a standby, one host still had `0be8b8c2`. The other four, at `b901ad5f`, waited without end.

**Cause.** The roster could decode that host's beats, but not its `HostStanding`. So it was neither alive nor silent. A later field hid the bug by accident,
since launchers still compared no versions.

**Fix.** Every connection between launchers or hosts is signed with a key made from `Mailbox::kLauncherVersion`. Another version is not heard, as another key is not, and
the messages name both. The number must be raised whenever their messages change.

**Rejected.** The checksum of the sources would need no raising. But then any upgrade of the command would keep a rebooted machine out of a run that it could have rejoined.

**Test.** `jobs.ThePlaces.go_to_no_host_that_has_another_version` changes that name in a copy of the command.
