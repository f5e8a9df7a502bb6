# The audit missed a rank that was silently replaced

**How it showed.** `audit.promises_hold...` failed 1 run of 11, since `no_silent_change` let a forged record pass.

**Cause.** The audit's own. It compared a rank's incarnation only between two collectives in a row. A new incarnation has no call in the
collective that tells of it, so when one map both left a rank out and admitted it again, hiding that news changed nothing that was compared.
Whether the first death is mended by the same map is up to timing.

**Fix.** The check remembers each rank's incarnation until the members are told that the rank came. The forgery hides the first death that
the record can give away. An incarnation that dies as it is admitted leaves no call, so hiding the news of that one gives a sound record.

**Test.** `audit/silent_change_test.py`, on records made by hand. Three of its four cases fail with the old check. The audit then passed 100 times of 100 on a crowded machine.

An independent check ran the first case again, and found that the new check rejects all that the old one did.

**Cost.** None. The library is unchanged.
