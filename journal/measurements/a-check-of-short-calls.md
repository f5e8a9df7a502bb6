# A check of short calls

An independent check of [the changes to short calls](../decisions/short-calls.md), by reading them and then on real processes with emulation off, on one busy machine.
It found no wrong or partial data, no split outcome and no hang. It found three calls that succeeded where the documents say that they fail, all by reading.

## Verdicts

| change | verdict |
| --- | --- |
| `116d74d0`, meetings for every short call | Sound after the three fixes below. |
| `3bdbe251`, pieces | Sound. |
| `743286d4`, no third wave | Sound. A success of a gather or a reduce no longer shows that a root which then proves dead ever held the result. |
| `67e4fff2`, links in memory | Nothing found. All jobs here with several nodes ran on them, through kills, restarts, takeovers and moves. No link was cut or reset. |
| `d1632a13`, idle spares; `ceae09ee`, keeping the node | Nothing found by reading, or in those jobs. No trial was aimed at them, and nothing was timed. |

## What was wrong

All three came with `116d74d0`, and share a cause: the node knew a reason to fail a call that the ranks' rule left out. Each has a test in `tests/jobs/ranks/meetings_test.py` that failed first.

| what happened | why | fix |
| --- | --- | --- |
| After a restore that followed no failure, calls succeeded on a communicator that it had closed. | Only failures and recoveries were upsets. A rank hears of a closing by name, and a later split had taken that. | `b2da4b93`: a restore is an upset. |
| Calls on a node's communicator succeeded in a batch of the world that had failed before their ranks began it. Its end failed as it should. | One result on the node's communicator, outside the batch, let them meet inside it. | `b2da4b93`: the batch's communicator needs a result too. |
| A pattern's name was given to other messages, and that was not `refused`, once they had had it inside the world's batch. The data was right. | The node keeps names inside and outside that batch apart, and ranks did not. | `776e73ac` |

The first test of the restore was wrong: it split alike twice, which closes nothing, and `53782fb5` behaved the same. With other teams, `53782fb5` refuses the calls and main did not.

## What was tried

Throwaway programs worked every element out for themselves. The first made eight kinds of call, of 8 B to 1.6 MB, on a node's ranks in a shuffled order. A quarter were in place or overlapped, on the root or on all.
Some ranks made requests, a timer's signal came every 3 ms, and about 660 times a job a rank was stopped for 0.3 to 20 ms. After a failure it checked that inputs were intact and outputs zeroed.

| job | rank 0's calls that met (in pieces), and that went to the node | besides |
| --- | --- | --- |
| 5 ranks, alone and in three kinds of batch | 2,296 (65); 8,644 | |
| Two nodes of 3, with a deadline of 12 ms | 5,857 (269); 10,301 | 82 missed deadlines. Ranks' numbers stayed equal. |
| 3 ranks, each with two threads on two communicators | 55,482 (4,030); 13,478 | |
| Three nodes of 2 and a spare, in replayable timesteps | 9,988 (683); 1,832, in one of its processes | 6 kills, with takeovers, restores and moves home |

The second and the last job, and the 30 plain ones below, passed again after the last fix. Pauses and kills were random, so none is known to have fallen between two pieces. That moment was only read: a piece holds for all or none, and the node then makes the whole call again.

From Python, the root of gathers and reduces was killed at `started`, `matched`, `delivered`, `prepared` and `committed`, with blocks of 8 B to 320 kB.
In 30 plain jobs all survivors had the same outcomes. In 45 with a spare, 15 of them in batches, the root's sums always came out the same, and rank 0 never went back.

Python's exact sums meet, and were right. **Its exchanges and its calls with counts never meet**, since it makes them as requests. That costs only time. Fortran was not run.

## The tests

With no upset counted, the test of a death had failed one run of three. Ranks now line up in a file's memory before the call, and first meet once, since ranks that have often missed each other seldom try.
It then failed 21 runs of 21, and so did the two new tests. The older test of a failed batch failed 18. A meeting can always time out, so none of that is certain. With the rule, all five passed 21 of 21, three at a time, and once on a single core.

One draft hung: the dead leader's ranks outlived it for a moment, and upset the count by which their replacements lined up. They now stand still. Before, they could have made the checked call too.

By reading, the other new tests ask for no meeting to hold, and so should not fail now and then. For that reason the test of pieces also passes if none ever holds. None was run under a sanitizer here.
The audit's `struck_meetings` still reaches only sums, and nothing was added to it or to `tools/process-campaign`.
