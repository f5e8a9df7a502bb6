# Verdicts on replay and messages

Somebody who wrote none of the code held [the promises](../../docs/promises.md) against records of real processes, on 32 cores at a load of 70 to 190. The verdicts are model-labelled.
No job had over 48 processes, and none ran on a second machine or under a sanitizer.

## What ran

The model is new, in C++ and in Python. A replayable timestep makes four of twelve kinds of collective, blocking or as requests, and in some jobs sends messages around them, with and without wildcards.
Each process records its calls' numbers, outcomes, inputs and outputs. The checker works every input and output out from the collectives' definitions, and shares no code with the library.
It caught every forged record, of 19 kinds. Some jobs have an input that a newcomer cannot repeat, undeclared timesteps, a second thread, or a `record-size` of 12 MB.

| code | jobs | calls | messages | deaths | breaches |
| --- | --- | --- | --- | --- | --- |
| `76cd5dbc` | 35 | 989,000 | 652,000 | 1,336 | One crash (below) |
| `e784e87c` with that mended | 42 | 1,028,000 | 77,000 | 1,527 | None |
| `9152fd02`, with 4 ranks a node and calls of 3 MB | 7 | 144,000 | | 158 | None |
| `d1e3091f` | 25 | 640,000 | 151,000 | 817 | None |

That leaves out 55 failures under a number that had succeeded (below). Of the 109 jobs, 25 were in Python, 44 had several ranks a node, 30 had disks, and 35 had messages.
Deaths came at random times, at twelve named points, in open requests and in mid-replay. There were also 244 pauses (62 of 4.5 s), 108 nodes cut off, and 466 links cut, reset or damaged.

| a rank's node | replayed | went back | its newcomer died before either showed |
| --- | --- | --- | --- |
| Died, in a job with no messages | 1,999 | 390 | 242 |
| Died, in a job with some | 285 | 889 | 33 |
| Moved, with no messages | 2,131 | 41 | 68 |
| Moved, with some | 351 | 665 | 18 |

| the log's reason for going back | times |
| --- | --- |
| A message | 1,340 |
| A second death took a sender, a copy or the digests | 102 |
| No spare was left, or none had listened | 89 |
| The newcomer differed, as it was made to | 63 |
| A timestep was not declared | 60 |
| No timestep had saved since the restore | 49 |
| A rank's record was full | 15 |
| "cannot be replayed" | 1 |

In jobs that gave no cause of their own, 84 goings back were checked: each had two nodes' ends, or an eviction, since the last save but one.

## Verdicts

| promise | verdict |
| --- | --- |
| 1: one outcome | **Broken twice**, and both are mended (below). Otherwise held. |
| 2, 3, 5: nothing partial, exactly once, order | Held. Endings by `exit()` or an exception were not tried. |
| 4: same bits | Held for a rounded sum, through takeovers, replays, cuts and compression. |
| 7: no conflicts | Held, with listeners and messages, by the C++ ranks' own counters at each save, in jobs with emulated routers. |
| 8: no hangs | Held: every job finished. Deadlines and `rank-timeout` were not tried. |
| 10, 11: spares and checkpoints | Held. Each restore gave the model's state. Only two nodes' ends led to `state_lost`, or to an older checkpoint from disk. |
| 14: a message arrives once, whole and in order, and crosses no restore | Held. Not tried: jobs without checkpoints, other communicators, probes, refusals and memory. |
| 15: a replay sends nobody else back | Held, in 38,494 repeated calls. No result mixed two lives. Records in files, and a replay's time, were not tried. |
| Compression changes no bit | Held. 78% of 198 GB was sent. Its speed was not tried. |
| Cheaper staging changes no result | Held, with 2 to 4 ranks a node. |
| 6, 9, 12, 13; C and Fortran; the brief's 1,024 nodes, its window and its 2 GB | Not tried. |

## Found

- **A blocking call returned no outcome, and the rank crashed**, once, in a job with messages and three ranks a node. After news in the rings, the rank looked for a notice without waiting.
  One that was counted but not yet posted gave nothing, which ended the wait. The test delays that posting. It failed 7 runs of 8 before the fix, and none of 8 after it.
- **A newcomer got `restore_needed` under a number that had succeeded on all ranks**, when its replay was given up: 50, say, where the others failed in 57. Promise 15 allowed that, and promise 1 did not.
  Since `9b11a8d3` it has a number that fails on all. On `2fc89917`, 17 further jobs with 503 deaths (335 replayed) had no such failure, and no breach.
- **Promise 12 said that no call in a batch takes a number outside it**, though `begin_timestep()` now does. It names that exception.

## The changed tests

These are the changes from `62125829` to `2fc89917`, judged by their diffs unless a run is named. The authors' lists left out no restated test.

| test | verdict |
| --- | --- |
| The history checker, on a replaying rank | Was **looser**: it excused every `restore_needed` until that rank's next save. Now strict again: the number must fail on the others too. 500 schedules pass. |
| `tools/replay-campaign`, on an older checkpoint | Was **looser**: any job with disks was excused. It now needs two nodes' newcomers in that restore. |
| `tools/replay-campaign`, with 25 faults for endless ones | **Looser**, and changed after a failure. Jobs without disks have endless faults again, and seeds 100 to 111 pass. Those with disks keep the limit, since no progress is promised there. |
| `replay_causes`: keepers forgotten in a replay's third step | **Looser**, after a failure. Until the next digest, any two deaths excuse going back. |
| `replay_causes`: a move takes the last spare; a message | **Looser**, narrowly. Both are causes that the manual names. |
| `replay_trial`'s isolation of 30 s; `HeldWorld`'s sleeper, and its `moved` and `evicted` | As strict. The tests were wrong. |
| A message in an earlier timestep prevents no replay | **Void.** It failed, and now asserts the opposite, as the manual does. So one message at start-up costs the first death its replay. |
| The flood of messages; the waits for faults and for `status` | As strict. The programs were wrong. |
| `saves`, `cancels`, Python's refusals, `early_input_test`, the coder's fuzzer, `holders.pml` | Stricter. |
| `DueChanges.AChangeOutlastsAMissedDeadline` | As strict, with the test beside it. That keeps the old scene, whose new outcome is what promise 6 says. |
| `refused_in_a_batch.py`, `timesteps_test` | As strict: exact numbers, of behaviour that has changed and is documented. |
| The launchers' simulator, on lost letters | Stricter. Of 2,000 schedules it checks all 1,445 that it did, and 195 more. Two scenes that break it are expected to fail. |
| Its scene of a host that wrote the finish and was cut off | **Void** for the messenger, which two new scenes cover. |
| The verifier's windows | **Looser**: twice the bytes, only for a reduce-scatter with listeners. Its other changes are additions. |
| `tools/fault-campaign --family all` | **Looser** for `general`, which has 540 parts in place of 600. The new families have the rest. |
| Tests that lost `compress off` | As strict, and now with the default. Their links carry up to an eighth less. |
| `messages.pml`, `plant-bugs`, the audit, the schedules' client, the pacer's card, the shelf, moved helpers | As strict. |

## After the last fixes

The same checker ran on `85c1408c`, beside a build: 5 jobs, 101,285 calls, 40,720 messages and 329 nodes' ends, with no breach.

A further independent check, by reading, found `85c1408c` as strict as before, and its cause plausible but not proved. It found none of `7d47c559`, `26058292` and `4777a557` looser.
But the last deletes the assertion that only one failure of a replaying rank is excused, and **that is not restored**.
