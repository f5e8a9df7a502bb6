# A left-out rank splits alone below a new parent

**Found by** an independent check of histories under load.

**How it showed.** A program regrouped `teams`, and a node died before it had split `teams/io` again. After the restore the job hung, if `io` left a rank out.

**Cause.** The restore closed `teams`, and the old `teams/io` stood. Its members reopened it by its path. The rank that was left out found nothing and split, which is answered without a call only on the
parent that the split had. The program had made `teams` again, so that was a real split, of one rank.

**Fix.** What counts is whether the members have found theirs. They do if the search is made from any of the split's ancestors, so the rank asks that of its search, and no longer of its split.

**Cost.** None.

**Test.** `AReplay.OrARestoreAnswersANestedSplitThoughItsParentIsMadeAgain`.
