# After a restore, reopen() gives the split of a later step

**Found by** an independent check of the clients.

**How it showed.** A model split its teams anew every seven steps, and saved every ten. As the manual says, it split after a restore only if `reopen()` gave nothing. After one death it ended with 490 for 850, and exited with 0.

**Cause.** A name means its latest split, which a restore leaves alone. `Names::on_split()` keeps no note that it has replaced the split that stood at the last save. The manual says that a later split still exists, but not that its advice then gives the wrong one.

**Fix.** Such a split lapses in the restore, as one that was given up does, so all ranks split again from their restored state. One with the same ranks as before stands.

**Cost.** A program that changes its teams, and counts on `reopen()` to find the later ones after a restore, must now split if that gives nothing.

**Test.** `jobs.TeamsThatChange.give_them_after_a_death_after_the_change`, and `engine.ReopenOrSplit.GivesNoSplitOfALaterStep`.
