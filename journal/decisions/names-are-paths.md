# A name is a path, and means the latest split

## The problem

`reopen()` tried to give "the one that the program still uses". A failing rank destroys its handles just as a finished one does, so that took a guess: two marks, a four-step search, and a
world that stood in for closed parents. [Each](../bugs/reopen-gives-a-destroyed-namesake.md) [mend](../bugs/reopen-passes-over-what-was-unwound.md) [brought](../bugs/reopen-unwinding-with-a-call-open-closes-for-good.md)
[another](../bugs/handlers-return-makes-an-orphan.md) bug, and two tests needed opposite answers to the same events. A wrong guess gave a successful sum of 1003 for four ones.

## The options

| design | verdict |
| --- | --- |
| Refuse a name that is in use | Breaks `rows = world.split_rows()` in a loop. |
| **The latest committed split takes the name for good** | Chosen. It needs nothing that only the program knows. |
| Keep a record of each closed split, so that older ones stay nameless | Grows with every new name. Instead the *older* record notes for which ranks it has lost the name, and that note goes with it. |
| One communicator for each path in the job | Every row has its own `world/rows/halo`. So a split takes the name only for its parent's ranks, absent ones included. |
| End a communicator once all have destroyed it, and keep only its record | If two members fail together and one returns before the other has died, it finds nothing. So the last `leave` waits until the name has gone. |
| Let a live rank reopen what it has given up | Its peers must get `mismatch` while it waits elsewhere. Whether their call or its `reopen()` came first would be a race. It may until its next call, and then gets nothing. |
| Call the explicit act `close()` | Python's `close()` and C's `gridcast_free` already stand in clean-up code, which failing programs run too. They still only destroy a handle, and the new act is `leave()`. |

A rank's next successful split closes what it has given up. So a program that keeps splitting holds only its last few, with no change to the program.

## The world keeps its timer

A rank that destroys its last communicator leaves a second later, unless it has failed by then. That is a like guess, and behind two known issues in which the others get `mismatch` for `membership_changed`.
We built the world without it: a rank left only by `leave()`, a good exit or its next `join()`. Both issues went. But a documented program broke, which destroys its communicators and then saves its results.
Its ranks were still in the job, so when one failed, the other rank of its node was ended before it had saved (`jobs.Restarts.a_failure_after_leaving_does_not_kill_a_rank_that_saves_its_results`).
Lost results are worse than the wrong one of two errors, so the timer stays. `leave()` lets a program say what it means.

## Wrong guesses

- A rank that leaves the job first closed all its communicators, as it used to. But nothing brings a name back now, and the others may go on without that rank. It only gives them up.
- A split first closed the unopened communicator whose name it took. Other members may still have that name, if their parent was another. `random_names` found it in 4 of its first 100 seeds.
  The rank only gives it up, and the next recovery closes whatever has no name for any member.
- A `/` was first allowed in a name, and a subgroup stayed the world's child, so that fewer programs would break. An independent check made two parents' children collide in both ways, and got a sum of 1 for 4.
  The first is now refused, and a subgroup is below its parent.
- That check also kept an older communicator, made and destroyed a one-rank namesake, and expected the older from `reopen()`. Its events are those of a rank that fails after unwinding the later one, which needs
  the later. So the rule stands. The other ranks get `mismatch`, and the first call on a communicator without a name is logged, with no fault needed. Refusing such calls would break programs that never reopen.

## Cost

- A split's record holds its whole path, its parent's ranks, and 8 bytes for each ancestor. A chain of splits, each of the last one's child, therefore grows on every node.
- Two kinds of register news and two control packets are gone. One of those gathered the members' logical clocks, which the register had made needless: the call root has heard of every earlier split.
  Any node can begin the word that a communicator is closed, and each passes it on once.
- A communicator that all have given up stays until a member's next split. It takes no time between recoveries.
- Two splits of one path that run at once, on different threads, have no order that the program can know. Ranks that come back agree on one, but a rank that stayed keeps whichever ended last there.
