# A stop on a standby blamed hosts that had ended

**Found by** CI, under sanitizers.

**How it showed.** `gridcast stop` was given to a standby while an attempt failed. The run stopped everywhere, but the command gave 1, and named two hosts as out of reach. That happened in 15 of 48 runs on a busy host.

**Cause.** The standby took a place in the next attempt just as the others left, so its launcher never heard from theirs.

**Fix.** A host is not named if the roster has its word that it runs no ranks, and that its disk has the run's end. That left 2 failures in 40 runs, which were not traced.
So nor is one named that was lately heard, runs no ranks and shares this folder, where it reads the end.

**Test.** `jobs.StoppedWhileAnAttemptFails.by_the_command`, which is unchanged.
