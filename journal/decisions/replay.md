# Replay on listening spares

This is the design, which [a Spin model](../../tests/model/replay.pml) has checked, and [how the ranks' side was built](#as-it-was-built). [The manual](../../docs/checkpoints.md#replay) has its rules.

**The problem.** A death sends every rank back to the checkpoint, which leaves the target [over 30 s behind](cost-of-a-late-death.md). But all ranks get the same broadcast and the same sum.
So an idle spare can hold those results beforehand, and redo a dead rank's timesteps alone while the survivors wait in their open call.

## The protocol

The *base* is the `begin_timestep()` that made the confirmed checkpoint. A rank's *keeper* is its checkpoint partner. The *record* is what follows, for the base and each later call of the world.

| who | keeps | until |
| --- | --- | --- |
| Every idle spare | The results that all ranks share, and `since`: the call from which it has them all | A later call's announcement names a newer base |
| Each rank | Its own digests, each of a call's fingerprint and input. What it has sent as a block, a halo's side or a message of an exchange. | Its next save is confirmed |
| Its keeper | Its image, and its digests | Likewise |

A spare or a sender that reaches its bound drops records, and says so when asked. A spare that came late copies from another, which lowers its `since`.

**Each call**, while the timestep is declared replayable:

1. The call root announces it to the spares, with the base. A rank's node sends its digest to the keeper's.
2. A keeper is *prepared* only once it has that digest. Spares are in the commit, and are prepared once they hold the shared result.
3. Digests and results join the record at the commit. Until then they belong to the attempt, and digests go anew under each map.

**The decision** that leaves a holder out:

1. It settles the open call as today, and counts the spares among the survivors.
2. It gives the ranks to the idle spare with the lowest `since`. With too few spares, the era ends as today.
3. It holds the world. The open call keeps its number, and will begin again from its first byte. So it does whenever the listeners change.
4. The ranks withdraw an open save, which `begin_timestep()` later makes again from its first step.

**The replay** is four stages of collectives of all holders, on a *side communicator* of the library's own. Survivors make them from within the call that waits. A further takeover fails the open one, and all begin again at the survey.

| step | what it does |
| --- | --- |
| survey | Finds the base. Every timestep since must be declared, the base included, and `save()` declares nothing. For each rank that has no image, the image, digests, blocks and shared results must all be there. Otherwise the era ends. From here to the fetch's end, nobody drops a record. |
| fetch | Gives each such rank its image, its digests and the blocks that were sent to it. |
| remake | Gives each keeper the image and the digests that it lacks. |
| caught up | A barrier, which a newcomer joins once it has had the record's last outcome. Its commit frees the world. |

After the fetch, and before or after the remake, **the newcomer** runs its program. Its first call must be `begin_timestep()`, with the state unchanged. Each call must have the recorded digest, and then gets the recorded outcome.
It sends nothing, but keeps its blocks as any sender does. If anything differs, it asks for the era's end. Calls after the record's last are ordinary ones.

**Invariants**, which the model checks:

1. A replayed call has the dead rank's input and gets its outcome, from the dead rank's state. Only declared timesteps are replayed.
2. No result, and no image, mixes two lives. A success that the dead rank may have returned stands.
3. All go back only for a cause: a rank and its keeper died, or a rank and one that sent it blocks; no spare was there to listen; a record was dropped at its bound; a timestep was not declared; or the newcomer differs.
   **So every other death is replayed**: the root's, a keeper's, a newcomer's, one in a save, two at once, and the next after a replay.
4. If all go back, they have the newest checkpoint, unless a rank and its keeper died since it was whole.
5. Every run ends, or goes back.

## What the model searched

`tools/check-model replay RANKS CALLS FAULTS` found no error in these. A timestep is three calls. Times are on one busy core.

| ranks, calls, faults | states | s | | ranks, calls, faults | states | s |
| --- | --- | --- | --- | --- | --- | --- |
| 3, 6, 1 (in the tests) | 379,275 | 2 | | 3, 6, 2 | 5,468,414 | 24 |
| 4, 3, 2 (in the tests) | 725,374 | 4 | | 4, 6, 1 | 1,620,491 | 9 |
| 3, 3, 3 (in the tests) | 691,973 | 3 | | 4, 5, 2 | 13,158,181 | 95 |
| 3, 9, 1 | 3,601,472 | 17 | | 3, 5, 3 | 16,262,776 | 115 |

My first model needed 13 million states for 3, 6, 1. A death was a step of its own there, and a late spare was free. But a node that takes no further step is as good as dead, so a death now happens in the decision that finds it.
That model also excused any two deaths that overlap. Of three ranks, any two are a rank and its keeper, so only the fourth rank shows two being replayed at once.

## Wrong designs

The protocol above passed at its first search. These are its first 24 planted bugs, each of which `tools/check-model bugs replay` finds. Several are what the engine would do if it were left as it is.
I read the assertion that each breaks. The table has the plainest case, which need not be the first that Spin meets.

| design | counter-example |
| --- | --- |
| A rank sends its digest, and nobody waits for it | The survivors are all prepared, so the verdict commits the call, whatever the dead node had done. Its digest never came, and a lone death sends all back. |
| The commit does not wait for spares, or the verdict does not ask them | The call succeeds and its buffers return to the program, while the spare lacks the result. Its record has a hole. |
| The open call goes on where it stood, **as today** | One survivor has the dead rank's bytes, and another the newcomer's. They return different sums. |
| An open save goes on where it stood | Its first piece is the dead rank's, and its second the newcomer's. No digest covers a state, so that image may be neither's. |
| The keeper keeps the open call's digest | The newcomer gives that call another input, which is allowed, and dies. The third life gives the first's input, and passes against the stale digest. |
| An old holder's packets count | It wakes, and its input reaches one survivor in the call that began again. |
| Declarations are read from the nodes' reports | The verdict itself commits an undeclared `begin_timestep()`, from which the dead rank may have returned. So the survey reads them, after the verdict. |
| Undeclared timesteps are replayed, or `save()` makes a base | The newcomer redoes work that nobody declared. |
| Digests are not compared, or the state is not | The newcomer gets results of inputs that it did not give. A change of state may show in no input at all. |
| A late spare counts as whole; a spare drops records in silence; blocks are not surveyed; or they may be dropped after the survey | The newcomer is given an outcome that nobody has. |
| The nearest spare takes over, **as today** | It came late, while another had the whole record. |
| A spare, or a rank, drops records once a save is due | A death cancels that save, and the old base has no record. |
| Copies are not remade; digests are not; or the newcomer keeps no blocks | The first death is replayed, and a later one alone loses the checkpoint or sends all back. |
| A second death goes on with the first's survey | The fetch asks for an image that has just been lost. |
| The world is freed before the newcomer has caught up | The newcomer's calls are of numbers that are over, and all wait for ever. |

**Not taken: one exclusive or of all digests**, carried by the commit's first two waves. It needs no keeper, since the dead rank's digest is the total less the survivors'. But every input must then be hashed
before its call can match, and two newcomers can only be checked together, call by call. **Nor a decision that judges the replay itself.** Images and blocks lie in the ranks' processes, of which a node's report knows nothing.

## What the model leaves out

These rules are reasoned only.

- **Time.** While the world is held, deadlines and `rank-timeout` stand still.
- **Several ranks a node.** What they sent each other died with them, so the newcomer's node trades those blocks again. Two dead *nodes* that traded blocks send all back.
- **`reduce` and `reduce_scatter`**, whose outputs no sender can give again. Spares listen to the whole vector of both.
- **What spoils a record** until the next save: a failed call, a call on another communicator, a split, or leaving. A rank that has one asks for the era's end as soon as it hears of a takeover.
  So does [a message](messages-and-replays.md).
- **What follows going back**, which `checkpoints.pml` has. The record is then spoilt, so the first `begin_timestep()` after a restore saves.
- **The agreement and the packets.** A decision is one step, and an old epoch's packets are dropped. `recovery.pml` and `stream.pml` check those. The steps of a replay commit at once.
- **Stand-ins, second partners, disks and moves.** A move is a death just after a save, with its third copies. Its record has only the base, so a home that never listened can take its ranks.
- **Batches** have [their own design and model](replayed-batches.md). I had thought that an open one cannot begin again, since survivors have used the dead rank's data.

## As it was built

`src/checkpoint/replay.hpp` lists the ranks' steps, and `src/engine/replay.hpp` what a node does. The first real death was replayed at the first try, and the first 1,000 simulated schedules gave no wrong result.
They found one hang: a rank that had asked to go back, and had no call open, never heard that its node was left out. A longer campaign and an independent check each found a heap overflow that I had reasoned past:
an earlier newcomer goes on with its program between a second replay's tally and its records, and so has more blocks than it had counted. These are the places where the plan changed.

| the plan | what was built, and why |
| --- | --- |
| A save's steps move to the side communicator | They stay on the world. Names, `status` and the disks' stamps all go by a save's numbers there. A rank *withdraws* its open step, which gives the number back. I first meant the newcomer to refuse that step instead, which needs nothing of the engine. But the step would have held the draft, and the fetch a sixth image. |
| `begin_timestep()`'s allreduce is recorded and heard | It is neither. All ranks declared it, or there would be no record, so its digest is a constant. The survivors say whether its save is still to be made. So the first timestep needs no listener, and nor does a move. |
| The survey agrees whether a replay is possible | Whichever rank finds an obstacle asks to go back, and the world is never freed without it. That needs no agreement, and each cause is in the words of the rank that knows it. |
| The fetch brings image and record together | The record comes first. So a rank that has its image has its record, and a second replay needs only the restore's own survey to know who lacks what. |
| Steps as a state machine | The restore's own survey, fetch and remake became coroutines, which a restore waits for and a replay resumes from any wait or test. So stand-ins and second partners needed no code of their own. |
| A sender at its bound drops blocks | It spoils its record. Nothing is ever dropped, so nothing can be dropped after the survey. |

Two newcomers that have traded blocks find that only at the call that needs them, since the record has digests and no lists. That costs a fetch in vain.

**Hashing** is XXH3, at issue and on the rank's own thread. It took 16 ms of CPU time for 256 MB, on a loaded machine. So the target's root adds about 28 ms to a timestep of 4.8 s, and any other rank 8 ms. That was not worth overlapping with the data, until [ranks shared cores](keeping-the-clock.md#digests).

**The timer** counts as at risk only the time outside the world's calls, if a death would be replayed. A job that is behind then spends no slack on a save that protects less than it costs.
`begin_timestep()` also saves when another timestep like the last would pass a bound, and after each restore, since a restored checkpoint has no record.

**A program with threads** had copied its state in every `begin_timestep()`, since another thread may destroy it during the wait. It now copies only if its own reading of the timer says that a save is due.
A save that it did not foresee is put off by a timestep. Python holds its arrays, so it needs no copy and no delay.

That delay first applied to a full record too, which only a scatter's root could foresee. The record then overflowed in the timestep that the save came late by.
On real 32x33, two of three deaths of `replay.toml` fell in such a timestep, sent all back, and lost 32 s. Simulated ranks have no threads, and small grids' roots had room. All ranks now hear of it a timestep before.
That warning missed a record that holds only one timestep, and a newcomer that replayed the timestep of the warning. The cause was the same: a rank that had *not* heard of a full record took it that there was none.
Now all ranks agree in each timestep how many the smallest record holds, and a rank copies its state unless it knows that to be over twice as many as have been made. So a rank that knows nothing copies, and the warning is gone.

## What a move costs

A repair in `workloads/replay.toml`, simulated on 4x5, loses 4.1 s besides the save in which it happens. The aim was 3 s. Half is the third copies, and half the fetch, and each is one state through one port.
On real processes, on 32x33 with four ranks at scale 50, it loses 9.3 to 10.3 s with its save. I did not profile the difference.

| way | loses, s | why not |
| --- | --- | --- |
| The holder simply leaves, as if it had died | 2.05, calculated | For those 2 s two images would have one copy each. A move is promised to outlive the loss of a row, a column or a machine. |
| The third copies go in stripes from all three holders | 3.4, calculated | A restore would have to fetch an image from several ranks, and it still misses. |
| The save's copy passes through many stand-ins on its way | about 2.3, calculated | It is the way to 3 s, but a new kind of copy, which needs its own model. |
