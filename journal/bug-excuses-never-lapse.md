# The testers' excuses for an eviction never lapsed

**How it showed.** An independent check read the testers. A needless eviction passed if its node had ever been struck.

**Cause.** The simulator's tester and `process-faults` counted faults against departures, so one that caused none left an excuse for good. The simulator also excused everybody
once a majority was in doubt. The audit excused a fixed set of nodes for a whole job, which in `chaos` was all of them.

**Fix.** Each keeps its old check, and has another.

- The simulator's tester judges each map by its votes (`tests/faults/excuses.hpp`). A map may leave out a running member only if one of its votes was accepted while that node was out
  of reach, or within 9 s of its return. So a vote that is honoured much later is still excused. Without a sure majority, excuses lapse once all is repaired.
- `process-faults` strikes nothing that may evict a running process. Its excuses are now for deaths alone, and cover no `evicted` or `isolated`. No clock is involved.
- In the audit, an excuse lapses when the node next succeeds on the world, since no member can then hold an older vote (`audit/excuses.py`). Each eviction needs faults since then, or
  in the second before, that together part the node from a majority. In the scenarios that CI plays, no timeout can evict anybody.

**Test.** `Trial.DoesNotExcuseAnEvictionLongAfterAFaultThatCausedNone`, `Trial.NorLongAfterTheMajorityWasInDoubt`, `Trial.ExcusesAnEvictionThatWasVotedOnInTime`,
`Checker.DoesNotLetADeathExcuseALaterEviction`, and a forgery in the audit. A rank of a real `chaos` job was also stopped behind the audit's back, after
the job's faults. Only the new check objected.

**Cost.** None. A history's `struck` line may say `by=death`.
