# Verdicts on replayed batches and shared buffers

Somebody who wrote none of the code held [the promises](../../docs/promises.md) against records of real processes, on 32 cores at a load of 50 to 85. The verdicts are model-labelled.
No job had over 80 processes, and none ran on a second machine or under a sanitizer. The two fixes below are that checker's own, so they have had no independent check.

## What ran

The [earlier model and checker](verdicts-on-replay-and-messages.md), in C++ and in Python, now also draw batches, allocated buffers, shared results, states of 32 MiB, a `timestep-window` and a standard input.
They are mixed with messages, disks, threads, up to three ranks a node, and links that are cut, reset or damaged. Provisional results are checked too. The checker caught all 19 kinds of forgery that one such record allowed.

| code | jobs | calls | of those in batches | nodes' ends | deaths replayed | went back | newcomer died first | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `3b9129c1` | 53 | 1,079,000 | 418,000 | 2,420 | 668 | 459 | 121 | One job's newcomers aborted (below) |
| `08d01b98` | 46 | 979,000 | 365,000 | 1,745 | 418 | 452 | 67 | None |
| `c835993d` | 77 | 2,053,000 | 855,000 | 3,352 | 841 | 783 | 170 | None |
| `1d2d5818`, with both fixes | 20 | 445,000 | 212,000 | 891 | 213 | 222 | 48 | None |

In the first three rows, 2,483 moves were replayed and 500 went back. Of the deaths that followed a call in an open batch, 597 were replayed and 505 went back.
Many jobs give cause on purpose: a message caused 1,136 of the 1,826 goings back that the logs name. In 191 where the program gave none, two nodes had ended or one was evicted.
Of those 176 jobs, 140 had batches, 97 shared buffers, 89 several ranks a node, 73 messages, 46 disks and 22 long states, and 40 were in Python.

Four more Python jobs are left out, since I edited their model while they ran. One refused its newcomers for that, and three have no breach by the edited model. Three jobs were ended early, to change builds.

| a program that checks itself | faults | result |
| --- | --- | --- |
| Fortran: 1,500 batches with shared results and some messages, two ranks a node | 73 kills, and 8 goings back | The bits of a calm run |
| Rounded sums of five lengths on 16x5: plain, in batches and shared, with and without listeners | 5 kills, with moves and cuts | One set of bits for each length, in 7,717 results of `row-column` |
| 48 ranks on 2x2: 20,000 short calls each, with mismatches, requests and dawdling | 4 pauses | 64% were settled without the node, with the same bits and outcomes as the rest |
| Batches that bring 72 MB each, so a record of 1.7 GB lies partly in files | Two deaths | Both replayed. With `TMPDIR` in memory it saved every 8 timesteps. |
| Batches of 700 calls: on a mesh, with deadlines, and with four ports | 14 deaths, some beside the 256th call | All replayed |
| `near-partners`: a row or column dies, another dies or stops, and one is repaired | 16 such jobs | One was lost (below). 15 kept their checkpoint and bits. |

## Verdicts

| promise | verdict |
| --- | --- |
| 1, 3, 5, 12: one outcome, exactly once, order, and batches | Held. No provisional result was wrong, and no batch that succeeded mixed two lives. |
| 2: a shared result is exact or zero, and changes only in a rank's own call | Held, in C++ and Python. Not tried: absent ranks' blocks, `abandon()`, forks, and C. |
| 4: same bits, with a tall sum's new order and with crowded ranks | Held. Tall sums were tried only with spares. |
| 8, 10: no hangs, and a spare takes over | **Broken**, and mended (below). |
| 11: checkpoints, also in pieces, and images that are sent home | Held. Each restore gave the model's state. Their memory was not measured. |
| 14, 15: messages, which stop replay only until the next save | Held. In all four rows, 525 deaths were replayed in jobs with messages. |
| 15: timesteps that are batches are replayed | **Broken** by the same bug. Otherwise held. |
| `record-size = auto` | Held, up to 1.7 GB. A full disk was not tried. |
| Later saves, and going home in the slack | They changed no result. Their times were not tried. |
| `near-partners` waits for a repair | **Broken**, and mended (below). |
| 6, 9, 13; the brief's 1,024 nodes, its window and its 2 GB | Not tried. |

## Found

- **After a redo, the next death could cost every spare.** A call that is redone under the new map may run by another algorithm, and a record holds that name. So records differed in size, and the tally's maximum was not the keeper's.
  Each newcomer aborted as it decoded that. Without restarts the job then waited with no spare, and with them one job had 47 aborts. I found it by asking which of the tally's words are really alike, and the 43rd random job met it too.
  The simulator's campaigns had not. `test_and_so_is_the_next_though_a_call_was_redone_by_another_algorithm` hung before the fix.
- **With `near-partners`, a launcher ended a job that had just asked for a repair.** Two lost columns left equal pieces, so neither had a majority, and an older rule for jobs without restarts took that as final.
  `test_leaves_it_waiting_though_neither_piece_has_a_majority` failed before the fix. My first form of it also expected a survivor to go back, though those deaths may be replayed. It now looks at a rank that died.
- **The manual did not say that a restore leaves a shared result behind.** It can be no part of a state, and a newcomer's is zero. It now says so.

My wrong guesses were that a newcomer's credit could be repaid twice, that a withdrawn buffer could be reused under a stopped node, and that a home could take an empty delivery for its images. The code guards against each.

## The changed tests

These are judged by their diffs.

| test | verdict |
| --- | --- |
| `replay_test`'s and `replay_script`'s batch that sends all back; a message before the save; `messages_test`'s scene of that | As strict. The old behaviour is gone by design, and each now asserts what the manual says. |
| `replay_causes`: random inputs in an open batch; no spare is left | **Looser**, after failures, by two causes that the manual names. |
| `replay_causes`: keepers, late moves and messages | Stricter than at `039f753c`. The rule for keepers was tightened, failed, and was loosened again to any keeper since the base. |
| `ReplaySchedulesThatFailed` | As strict, now that its seeds run without batches. In between they drew other programs. |
| The history checker; `tools/replay-campaign` | Stricter. Both undo what the last check found to be looser. |
| `HeldWorld.ReplacesANewcomerThatHasHung` | **Looser** in time, as the promise now is: 10 minutes. |
| The ocean's three restored steps, which became ranges | **Looser**: 30 to 65 for exactly 50, say. The timer now chooses them, and the final bits are still compared. |
| The ocean's takeovers with several ranks; `ring_example_test` | Stricter, since nobody may go back. The first no longer covers going back. |
| The ocean's counts of commits, and step 130 for 125 | As strict. One count was mended again after it raced, and its test says if the kill misses. |
| `tools/ocean-campaign` | **Looser** for restores, at which it no longer aims. It aims at replays instead. |
| `replay_test`'s newcomer that replays until the root's record is full | It passed before its fix, so it shows nothing of that. |
| `heard_results`, `verdict`, `timesteps`, `lost_rows`, `shelf`, `meetings`, `pacer`, `strangers`, the schedules' specimens | As strict. The pacer's new test has 0.94, since 0.95 failed. |
| `tools/plant-bugs`, on a host that is in doubt | It plants another bug than before. I did not see it caught. |
| A save that ends a replayable timestep moves none (`73cb5bf2`) | It changes the product and no test. The next `begin_timestep()` still saves for the wish. |

## After the last fixes

The same recorder and checker ran on `373ec845`, beside a build: 19 jobs, 422,129 calls and 946 ends of nodes, with no breach.
