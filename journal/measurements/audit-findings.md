# What the first five audits found

`audit/` was first written from the documents and the public headers alone, by an independent check that had read neither `src/` nor
`tests/`. The scenarios with troubled links were added later, with knowledge of the code. The long ones are a second independent check's,
those of machines and plans a third's, those of wear a fourth's, and those of churn a fifth's.

| what the first audit found | what became of it |
| --- | --- |
| With two requests open, N+1's bytes were in its buffer while N's `test()` still said that it was open: once in about 5,000 calls, with no fault. | Fixed. |
| `deadline_missed` named nobody if the late rank called just before the recovery reached it. | Fixed. A collective that is merely slow still names nobody, which is now a stated limit. |
| A deadline that passed during a slow recovery blamed a rank that had called in time. | Fixed. |
| With cuts holding a recovery up, a rank 200 ms past the deadline went unnamed: once in about 100 random jobs. | Fixed: a survey that was held up is made again. |
| An evicted node's `statistics()` paired its last map's number with the next map's cuts. | Fixed. |
| `exit(0)` with a call open is a death, and a death kills the node's other ranks. | The documents said otherwise or nothing, and were corrected. |
| A killed node with no live neighbour is noticed only by the timeout, so deaths seconds apart can count as one loss of the majority. | Likewise. |
| While only a node's leader is stopped, its other ranks never hear `isolated`. | Likewise. |

| what the second found | what became of it |
| --- | --- |
| **A wrong sum, as a success on every other rank.** A rank calls `exit()` while a call is open on a static buffer. `exit()` destroys the buffer, and the node goes on sending it. | Fixed: `exit()` first halts the node. `exit-destroys-a-buffer` checks it. |
| The limits still said that a recovery reruns every open collective. | Corrected. |

| what the third found | what became of it |
| --- | --- |
| With a small `path-window`, links between machines crept on at 50 kB/s for good: idle links' heartbeats filled the window. | Fixed. `machines-storm-narrow` and `machines-nodes-die` showed it. |

| what the fourth found | what became of it |
| --- | --- |
| A restarted rank that called `subgroup()` again crashed its node, where it was to get `membership_changed`. | Fixed. It was found by reading, and `tests/engine/subgroups_test.cpp` checks it. |
| A recovery that began before a deadline, and was held up past it, blamed ranks that had called in time: once, in `early-0`. | Fixed. |

| what the fifth found | what became of it |
| --- | --- |
| When a stall held a recovery up on its way to one node, a missed deadline blamed a rank that had called at the same moment as all the others. | Fixed. It was found by reading, and `tests/engine/outcomes_test.cpp` checks it. |

No other record has shown a wrong result, a split outcome, differing bits, a link conflict or a hang.
