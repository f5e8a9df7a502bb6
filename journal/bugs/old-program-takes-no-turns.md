# For a while, a program that was built with earlier headers got wrong sums

**How it showed.** Two independent testers each ran a C++ program that was built earlier with the newest library. Its operations shared scratch space, and its sums were wrong, as successes.

**Cause.** [A fix](operations-share-scratch-space.md) had added a flag to `Call`, in what used to be padding. An older program left 0 there, which the library read as "take no turns".

**Fix.** The flag is gone. The drop-in, which alone needed it, has a private call instead. Every struct that crosses into the library is again as it was at `24e4f93`.

**Test.** `engine.Outcome.ACallHasNoMemberBeyondThoseThatEarlierProgramsFillIn` does not compile with such a member.

**Cost.** None.

An independent tester reran both cases, with the headers of `24e4f93` and of `e07fd12`, and got no wrong sum. The cases of the three fixes that were mended with it passed too. No existing test lost a check.
