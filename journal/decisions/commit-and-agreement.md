# Commit and agreement

## The problem

A success must mean that every member holds the result, through any crash, pause or cut, on nodes that
reach only their neighbours. And a solver makes hundreds of 8-byte sums a timestep, so the commit's
trips across the grid are the whole cost of those: the target is 3.25 crossings, data included.

## Commit: four waves in the time of three

The options were compared by counting. Only the last was built.

| option | crossings | messages a node | |
| --- | --- | --- | --- |
| One tree: called up, matched down, prepared up, committed down | 4 | 4 | Misses the target. |
| Every node tells every other, along rows and then columns, twice | 2 | about 120 on 32x32 | 30 times the wake-ups, on a host where wake-ups are the limit. |
| Drop *matched*: prepared means only "I hold my output" | 2 to 3 | 2 | Unsafe. Survivors could all be prepared for a call that a dead member never made. |
| **Two trees, with roots on opposite sides** | 3, and 2 back to back | 4 | |

On a torus, every node lies on a shortest path from a node to its antipode. So if *matched* spreads
from R and *prepared* is counted toward R's antipode A, the count travels with the word and is complete
as the word reaches A. *Committed* then spreads from A, and the next collective's *called* wave, which
starts farthest from R, follows right behind it. On a mesh the middle serves as both roots.

Data was never to wait for the waves. A receiver holds at most a window for a call that it has not made, and
drops data whose fingerprint is not its own. That was one step too far: fault schedules showed two
mismatched calls, each conflict-free by itself, meeting on a borrowed link. A plan that borrows now
waits for the first two waves.

Simulated on `short-sums.toml`, a sum takes 2.06 crossings and a broadcast from a drawn root 2.06.

## Every failure is a decision

A mismatch could be announced down the tree, and a deadline could fail on the spot. But a crash in the
middle of either would leave some ranks with one error and the rest with another. So both only start a
recovery, and the verdict is the only source of failures. The price is that a recovery reruns the open
collectives of every communicator. `root_gone` needs no recovery, but goes through the four waves like
a success, or ranks that disagree on the root would fail differently.

## Agreement, and why no outside service

etcd or ZooKeeper would need a second network, since nodes reach only their neighbours, and its quorum
could sit on the wrong side of a cut. A standing Raft group inside the grid needs routes to its
members, which are what a fault takes away, and a log on disk, which a restart may lose or roll back.

A recovery has to flood the grid anyway, to learn who is reachable and who is prepared. That flood is
Paxos's first phase at no extra cost, and the second phase goes down the tree that the flood made.

- **Ballots are ordered by a random number before the leader's.** All 1,024 nodes start a wave at
  start-up. Ordered by node number, each wave would run until it met the next higher one, over and over.
- **No disk.** Only an incarnation in the last map votes on the next, and a restart is a new
  incarnation. A stale, empty or corrupt disk cannot matter, because nothing is read from it. The price
  is that a job cannot outlive the loss of a majority at once.
- **Maps hold no incarnation numbers.** At 8 bytes a node they would be 8 KB a hop, 21 ms a wave at
  scale 10. A joiner is admitted if the decision names it and was made from a survey that it answered.
- **A wave waits on a link until the link answers or goes down.** That one rule gives "a crash during
  a pause evicts only the dead". A link is dropped after 3 s and not sooner, because dropping the links
  of a paused node would rerun the collective, and a 2 s pause may cost only 2.5 s.
- **Timeouts run on a clock that stops while the observer sleeps**, so that a node which was paused or
  starved blames nobody.

## Wrong turns, caught on paper

- "Never admit a node in the decision that removes its old incarnation" would have simplified splits.
  On a line whose middle node restarts, it would evict half of the line.
- Evicted nodes were to go on forwarding waves. A joiner that could be reached only through one would
  have been refused and have asked again for ever, aborting collectives each time. An evicted node now
  keeps its links down until it rejoins.
- Closing a communicator was to be local. Then a call on one that another member had closed would hang.
  It is now a collective that runs in the background, and such a call is a mismatch.
- A rank that left was to wait 30 s and go. Ranks that finish early would then take the majority with
  them while the others work on a communicator of their own.

Collectives no longer rerun, and a silent link no longer waits 3 s: see [going-on.md](going-on.md) and
[judging-links.md](judging-links.md). What the fault campaigns found afterwards is in [checking.md](../measurements/checking.md).
