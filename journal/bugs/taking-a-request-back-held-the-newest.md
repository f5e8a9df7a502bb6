# To take a request back held the newest checkpoint

**Found by** an independent check of the fixes to going back.

**How it showed.** The disks had room for two and a half checkpoints. Saves were then refused for room.

**Cause.** The command held whatever it named.

**Fix.** It does not hold its disk's newest. The founders hold the source on every disk once the run does go back.

**Test.** `jobs.ARequestToGoBack.to_names_that_differ_is_refused_and_the_newests_name_takes_it_back`.

**Cost.** A true source still needs room of its own until it is released, as the manual now says.
