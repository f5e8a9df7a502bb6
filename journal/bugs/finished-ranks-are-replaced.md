# Finished ranks are replaced, and the job runs again

**Open.** `jobs.FinishedRanks.ranks_that_have_finished_do_not_run_again` is expected to fail.

## How it showed

An independent review suspected it from the tester's schedule 8000002699. We then ran 144 real jobs with spares, whose Python ranks followed the manual's loop, wrote a result and left.
One or two ranks were killed after the last `flush()`: before the others left, while they did, or afterwards. Half kept checkpoints on disk, and half had `--restarts`.

| jobs | what happened |
| --- | --- |
| 5, in memory | Every rank was replaced. `restore()` gave `no_checkpoint`, so they started over, overwrote the results, and the job exited with 0. |
| 2, on disk | Likewise, but from the last checkpoint. |
| 3 | Newcomers still waited for a spare after 25 s, with `isolation-timeout` at 5 s. One job had no `--restarts`. No test shows this, and why the launcher did not end them is not known. |
| 2 | The experiment's own mistake: both of two ranks died, so each restart was a new job, in which they died again. |
| the rest | The job failed, as the manual says, or had finished everywhere. |

Every job on disk was started again, and restored its last checkpoint. A job that ran again had the bits of the other jobs of its size, in the one result of each that we compared.

## Cause

The dead rank's newcomer calls `restore()` while the others call `leave()`. That is a mismatch, after which the others go, and a map leaves their nodes out. A rank that leaves is replaced like one that
died, so spares take theirs. The newcomer exits, and its node is restarted, since no rank has exited with 0 yet. Once all ranks have new holders, nothing in the job says that it had finished.
Spares are fewer than the ranks, so that takes restarts.

## A fix, not built

A map would record that a rank has finished, and give it to no spare. That changes who may hold a rank, so it goes into the Spin model first.
