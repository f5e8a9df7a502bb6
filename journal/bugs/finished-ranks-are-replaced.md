# Finished ranks are replaced, and the job runs again

## How it showed

An independent review suspected it from the tester's schedule 8000002699. We then ran 144 real jobs with spares, whose Python ranks followed the manual's loop, wrote a result and left.
One or two ranks were killed after the last `flush()`: before the others left, while they did, or afterwards. Half kept checkpoints on disk, and half had `--restarts`.

| jobs | what happened |
| --- | --- |
| 5, in memory | Every rank was replaced. `restore()` gave `no_checkpoint`, so they started over, overwrote the results, and the job exited with 0. |
| 2, on disk | Likewise, but from the last checkpoint. |
| 3 | Newcomers still waited for a spare after 25 s, with `isolation-timeout` at 5 s. One job had no `--restarts`. |
| 2 | The experiment's own mistake: both of two ranks died, so each restart was a new job, in which they died again. |
| the rest | The job failed, as the manual says, or had finished everywhere. |

Every job on disk was started again, and restored its last checkpoint. A job that ran again had the bits of the other jobs of its size, in the one result of each that we compared.

## Cause

The dead rank's newcomer calls `restore()` while the others call `leave()`. That is a mismatch, after which the others go, and a map leaves their nodes out. A rank that leaves is replaced like one that
died, so spares take theirs. The newcomer exits, and its node is restarted, since no rank has exited with 0 yet. Once all ranks have new holders, nothing in the job says that it had finished.
Spares are fewer than the ranks, so that takes restarts.

The three that waited had too few spares for that. The launcher ends a job that is out of spares after `isolation-timeout`, but it stopped looking once any rank had
finished. That is also when it stops restarting nodes, so they would have waited for ever.

## Fix

In a job with spares or checkpoints no call succeeds without every rank, so a `leave()` that meets another call ends the job anyway. The leaver's node now stays and asks for a decision, whose verdict names
the rank. That decision is the last: its nodes say farewell, and its takers take nothing. Nor does a spare take a rank in the decision that commits the world's `leave`.
The launcher keeps looking after a rank has finished, and such a job exits with 0 only if every rank did.

| option | why not |
| --- | --- |
| Each map lists the finished ranks, and gives them to no spare | The rest would wait for a holder that can never come, so it needs a rule for ending too. |
| The leaver says farewell at the mismatch | A farewell is not agreed. Nodes behind a cut would replace the leaver as before. |
| Any death ends the job once some rank is leaving | Without checkpoints, a newcomer that skips to the end and leaves makes the job whole. |
| The leavers serve the newcomer's restore | It would go on to repeat calls that they have passed. |

A rank that a map leaves out while it waits in `leave()` looks like any other death, and is taken over. Its newcomer gets the mismatch.

## A second way: ranks that end by `_exit(0)`

Looking for what the fix leaves, we found that a job with spares and `--restarts` also ran again if all its ranks ended with `_exit(0)`: three ranks wrote 12 and 18 results in two jobs. The launcher
restarts such a rank only once a *witness* misses it, by a call or by lacking a majority. But an idle spare lacks a majority too, and a newcomer calls `restore()`. Now only a node
that began the job, or has had a success in it, is a witness. While none answers, the launcher expects no restart, and so ends the spares as it does in any stranded job.
`FinishedRanks.ranks_that_all_end_without_leaving_do_not_run_again` failed before.

150 more real jobs varied what the first experiment had not: one or three launchers, spares or checkpoints alone, a rank that is stopped in `leave()` or leaves early, three ways to end, and newcomers that retry.
None ran again, and none exited with 0 while a result was missing. Two waited: on several machines without `--restarts`, spares outlived ranks that had all called `_exit(0)`, and the launchers waited for
a `--rejoin`. They now end such a job too.

## Checks

- `tools/check-model leaving 6`: 14,079 states, no error. With the leaver going at once, as before, it finds the replaced rank in 63.
- Three tests were seen to fail without the fix: both of `jobs.FinishedRanks`, and `Checkpoints.ADeathAfterTheLastCallEndsTheJobAndNoFinishedRankIsReplaced`, which kills at 150 moments.
- The experiment again, on 320 real jobs of 3 to 8 ranks, in each of which a rank was killed. None ran again or waited for 25 s. All exited with the dead rank's code (275) or the newcomer's (45).
  The 160 on disk were started again, and ended with 0.
