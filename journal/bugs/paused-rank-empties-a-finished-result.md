# A paused rank empties a finished result

**Found by** an independent check of the known limits. Rank 1 was stopped in its last step, and a spare finished for it. The job gave 0, and `result-1` was empty.

**Cause.** The launcher woke every stopped process at the job's end, so that it could learn that it was out. It opened its result first.

**Fix.** Each node notes since which map it has held its ranks, and launchers publish takeovers. Wherever a launcher would wake a node, it kills one that has been replaced. It does so too as soon as the job is finishing.
Killing every stopped member at the end was weighed. But one that pauses for a moment inside `finish()` is still the rank's holder, and its script's next command would be lost.

**Cost.** A stopped node that was not replaced is woken a second later, since word of a takeover may come from another machine than word of the finish.

**Test.** `jobs.AReplacedProcess.*`. Three failed without the fix: at a finish, with the replacement on another machine, and at a stop.

## Still open: one that wakes by itself

In mid-job it must live to get `evicted`, so its program runs until its next call, and it wrote step 2 over step 3. The launcher knows by then that it is replaced, so limits were tried on the stopped process:

| `prlimit` | what happened |
| --- | --- |
| A file size of 0 | Worse. The program emptied the result, and died of `SIGXFSZ` at its first write. |
| No open files, with or without that | The result was kept, and the rank got `evicted`. Its flight recording was lost. |

The second is not built. By reading, a node whose links have been closed needs new sockets to hear that it is out, and a program that calls `abort()` when it cannot open a file would end the job.
Neither limit stops a `rename()`, nor helps when the launcher stood still with its whole machine. Killing it as soon as it is replaced would mend all but that last case, at the price of the outcome `evicted`.

`jobs.AReplacedProcess.that_wakes_by_itself_writes_nothing` is a known issue.
