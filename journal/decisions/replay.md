# Replay on listening spares

**It is not built**, but for [`begin_timestep()`](timed-saves.md). This is its design, which [a Spin model](../../tests/model/replay.pml) has checked, and a plan for building it. Nothing here was timed.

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
4. It cancels an open save, which `begin_timestep()` later makes again from its first step.

**The replay** is four collectives of all holders, on a *side communicator* of the library's own. Survivors make them from within the call that waits. A further takeover fails the open one, and all begin again at the survey.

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

The protocol above passed at its first search. These are its 24 planted bugs, each of which `tools/check-model bugs replay` finds. Several are what the engine would do if it were left as it is.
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
- **`reduce` and `reduce_scatter`**, whose outputs no sender can give again. Spares listen to a `reduce`. A `reduce_scatter`'s block goes to the keeper with the digest, or else the call spoils the record.
- **What spoils a record** until the next save: a failed call, a call on another communicator, a split, a message, a batch, or leaving. A survivor says so in the survey. During a replay, any of these asks for the era's end.
  A takeover drops all undelivered messages, or the newcomer would send the dead rank's last ones twice.
- **What follows going back**, which `checkpoints.pml` has. The record is then spoilt, so the first `begin_timestep()` after a restore saves.
- **The agreement and the packets.** A decision is one step, and an old epoch's packets are dropped. `recovery.pml` and `stream.pml` check those. The steps of a replay commit at once.
- **Stand-ins, second partners, disks and moves.** A move is a death just after a save, with its third copies. It needs only the base's outcome, so let the survey carry that, and a home that never listened can take its ranks.
- **Batches are not designed.** Survivors have used a dead rank's provisional data, so an open batch cannot begin again. Each call's digest would have to reach the keeper before any survivor uses that data. Model that first.

## How to build it

**First, one small commit** that the four pieces share, in `engine/commands.hpp`, `opcodes.hpp` and `node_context.hpp`:

| addition | meaning |
| --- | --- |
| `CommunicatorId::side` | The side communicator. Its calls bear the number of the replay as well as the era. |
| `CollectiveArgs::recorded` | The base and this rank's digest. Unset outside a declared timestep, so other programs see no change. |
| `Finished::kept_digests` | Those of the ranks whose keeper this one is. |
| Command `Keepers` | This rank's keeper, and whose it is. It is posted after each save and each remake. A save may change them, so compare the base by its declaration alone. |
| Command `Recall`, and `GoBack` with a reason | A replayed call, with its buffers. A wish for the next era, as `asked_era` was in `05d548f0`. |
| Notice `Takeover` | The replay's number, the world's next number, the node's `since`, and where ranks now are, as in `NewEra`. A newcomer gets it before `Admitted`. |
| `NodeContext::replay`, `::holds_world` | That number, and whether its last step has yet to commit. |
| Opcodes `digest` and `announced` | To a keeper, and to the spares. |

Then A, B and C can be built at once, and D against their interfaces. Each can land alone, since nothing is replayed until D does.

**A. `begin_timestep()` and the rank's record** (`include/gridcast`, the bindings, and new `client/timesteps.*`, `save_timer.*` and `replay_record.*`).
1. It is one short allreduce on the world: whether all declare, whether any refuses, and whether a save is due. Then `CheckpointSteps::save()` if so. Land that first.
   Its input holds times, so its digest covers the declaration alone.
2. `ReplayRecord` holds the table's last two rows, and why the record is spoilt. `Session::issue` fills it, and `CheckpointStore::catch_up` empties it when a draft is confirmed.
   Hash the copy of an input that is used in place. Hash at issue at first, and measure: only the keeper's *prepared* needs the digest, so it may be made while the data moves.
3. Once C has landed, the save's steps run on the side communicator, and begin again when a takeover fails them.

*It shows* saves at the same timesteps on all ranks, and a record within its bound.

**B. Listening** (`src/plan`, `src/verifier`, new `engine/listener.*` and `heard_results.*`, and `membership/takeover.cpp`).
1. `plan::Problem` gets listeners: nodes that only receive the whole output of a broadcast, an allgather or an allreduce. They join the spreading half of a plan, never the combining half, so no bit changes.
   Begin with a neighbour that forwards its output, which is right but costs its port the bytes again. Then put them into the rings and chains. **This is the largest risk to the 2% that listening may cost.**
2. An idle node's `CommTable` has no communicator today. `Listener` runs an `Attempt` for each announced call, with memory from `HeardResults`. `LocalView`'s commit tree takes the listeners in.
   They report `next` and `all_prepared` in the world's `CommProgress`. A change of listeners drops the `Resumption`.
3. Each idle node reports `since`, and `give_out_ranks` prefers the lowest to the nearest, and even to a restarted home. Extend `holders.pml` for that. A late spare copies by `Parcel`.
4. `HeardResults` serves `Recall` through `Memory` and `Staging`, trades the node's own blocks, and frees each result once it is used.
   Four timesteps are 1.5 GB, which do not fit beside a newcomer's image, state and buffers. So older ones go to a file, or the bound forces a save. That choice is open.

*It shows* the same bits with no, one and many listeners, no link conflict, and the timestep's cost.

**C. Holding the world** (`engine/comm_table*`, `comm_state*`, `recovery_report.*`, `commit.*`, `takeover_news.*`, and a new `digest_keeping.*`).
1. `DigestKeeping` is one more part of an `Attempt`. `Commit` waits for it as it does for `needs_register_`.
2. `RecoveryReport` gets the replay's number, whether the world is held, whether any rank has called `begin_timestep()` in this era, and whether any has left or asked to go back.
   `CommTable::install` holds the world in place of `ends_era` if that call was made, every home has a holder, and nobody has left or asked. To hold in vain is safe, since the survey judges.
3. `CommState::hold()` stands beside `end_era()`. It ends the attempt, drops the resumption, and **empties `KnownPatterns`**, or the newcomer would take a census alone. It fails nothing, and `may_begin()` is then false.
   `catch_up()` starts a newcomer at the open number, and not after it. The side communicator gets `end_era()` with the replay's number.
4. `decision_due()` and `HangWatch` pause. `era.hpp` and `NewEra` say that ranks stay where they are throughout an era, which no longer holds.

*It shows*, in the simulator and with ranks that answer `Takeover` by `GoBack`, that every campaign ends as today.

**D. The replay** (new `client/replay_steps.*` and `replayer.*`; `session.cpp`; `src/observe`; the campaigns).
1. `ReplaySteps` uses the restore's `survey`, `fetch` and `remake` with the side's handle, and adds the record to each. Partners are cached by era today, and must be by replay too.
   It writes no survivor's state, and closes no name. Write it as steps that `Session::await` and `test()` both advance, since a survivor may only poll, and a simulated rank has no second thread.
2. A newcomer's `restore()` makes those steps and writes the state. `Replayer` then takes its calls from `Session::issue`: it compares, fills in the fetched blocks, and posts `Recall`.
   It also sets `Numbering` and `successes()` to the base's. After `GoBack` the newcomer is a rank like any other, which holds a checkpoint and gets `restore_needed`.
3. Each `GoBack` has its cause, for `story` and `status`. `src/runtime` must carry the new commands to local ranks, and lend a `Recall`'s buffers as it does a call's.
4. The campaigns check invariant 3 too. Without it, a replay that always goes back would pass them.
