# A host that missed an upgrade held up the rest

**It no longer shows, but its cause is still there.** It has no test.

An independent check of upgrades found it. Of four hosts and a standby, one host still had `0be8b8c2`. The other four, at `b901ad5f`, waited without end.

By reading, the roster could decode that host's beats, but not its `HostStanding`. So it was neither alive nor silent.

The roster's whole message has since gained a field. Nothing that either of those builds sends is decoded now, so such a host counts as silent. The
rest began without it, once with each build. The next release that changes only `HostStanding` will bring the bug back, since the roster still compares
no versions. A test would need a second build of that kind, and none exists.
