# Holding the world, and checking replay

This is the node's side of [replay](replay.md), and the campaigns that check the whole.

## Choices

| question | chosen | not taken |
| --- | --- | --- |
| How a replayed call reaches the node | A flag on an ordinary call, so its buffers are lent as any are | A command of its own, which every driver would have to carry |
| When the side communicator opens | At a rank's first declaration, until the era ends. Other programs never have one. | In every job with spares, which costs each recovery its trees |
| Whether a report says that the world is held | No. The side's own commit frees it, and a verdict settles that like any call. | |
| Where a keeper waits for its digests | In `Attempt`, as part of delivery, so `Commit` is unchanged | A further condition in `Commit` |
| Deadlines | Each open call gets its whole deadline again, since it begins again | Adding the time held. A deadline may have passed while a silent death was being found. |
| `rank-timeout` | It stands still. A limit of at least 10 minutes takes its place, or a newcomer that hung would hold the job for ever. | At first it was only longer by twice the checkpoint's age. But a newcomer also starts its program, which may take longer than any timestep, and was then killed in each life. |

## What the campaign found

It first ran on a library that could not replay, and 129 of 300 schedules went back for no cause. With replay, its first 5,000 gave no wrong result, and found two bugs:

- A rank that had asked to go back waited with no call open, and only an outcome told of an eviction. It waited for ever. `HoldEnded` now tells it.
- A spare counted as a listener only once a result had committed. If the decision itself committed the first, a restarted home took the ranks instead, and all went back.

Three complaints were the tester's own errors. A replay chooses keepers anew, which the tester could not see. A node that wakes once all its neighbours have been restarted and have ended
waits for `isolation-timeout`, which was longer than the simulator's patience. And two real jobs never ended under endless faults, 0.7 s apart. I guessed that the first kept losing its state, but it kept falling back to its disk,
whose writes each death gives up. The second did lose its state, 32 times. Both went on making calls. Their faults then ended after 25, a limit that has since been taken out again.

## A stricter tester

The tester had learnt keepers from digests on the wire, and so knew none just after a save or a replay. Any two deaths then excused going back. It now reads them from the nodes' status.
Three of the next 2,300 schedules failed:

- **A bug**, in two. An old keeper dropped a rank's digests as soon as the new one had them. That was a newcomer, whose digests count only once it has its image. So a second death just then sent all back. Keepers now drop none before the next base.
- The tester's error. A replay leaves an image with its old keeper if that is still a safe place, so any keeper since the base may have it.

## 10,000 schedules

15,844 deaths and 9,019 moves were replayed, and 11,006 and 2,075 went back. The schedules aim at what cannot be replayed: 4,560 of the 11,355 goings back were before a timestep of their era had saved.
No result differed, but eight schedules failed:

| schedules | cause |
| --- | --- |
| 2 | A crash. A newcomer that was still replaying kept more blocks for a later one than the tally had counted, and packed them all. |
| 4 | One decision ended a move's replay and the era. Ranks that heard of the era first got `restore_needed` from a `begin_timestep()` that had succeeded on the others. |
| 2 | The tester's error. A move and a death shared the last spare, and the mover told of that only after the first node had gone back. |

With those mended, the eight and 1,000 new schedules passed. Before that, eight real jobs had come through 236 restarts of nodes with the right results, and 28 restores.
