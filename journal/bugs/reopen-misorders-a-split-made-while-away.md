# `reopen()` gave the older of two namesakes, if the later was split while all its members were away

**How it showed.** In an independent tester's program only one rank had a colour in a split, and it was killed. The others made a duplicate of the same name, which kept its place.
Once restarted, it reopened the older one, in 3 of 6 programs. Its calls then succeeded on the wrong communicator.

**Cause.** A logical clock orders a returning rank's communicators. It rose only on nodes that held one of a split's children, so the later split tied with the older, and their ids decided.

**Fix.** A node's clock also rises past every split in its register. All live nodes have an entry before any rank has the communicator, and a node that comes back is given them all.

**Test.** `jobs.Communicators.reopen_gives_a_namesake_that_was_split_while_all_the_older_ones_members_were_away` fails without the fix.

**Cost.** None.

An independent tester ran the first case again, and `reopen()` gave the later in 6 of 6 programs. It gave the latest throughout 204 real jobs of random splits and restarts too, though those made no split while a rank was away.
