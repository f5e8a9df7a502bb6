# Spares take over the ranks of dead nodes

**The problem.** An ocean cannot lose a region, so a dead node stopped the model until a person repaired it. [The manual](../../docs/spares.md) has the behaviour, and `membership/takeover.hpp` the invariants.

**The design.** A takeover is an admission. The decision that leaves a node out also names the next holder of its ranks, and that node opens its communicators from the verdict as a restarted one does. There is no new
message or round, so a takeover takes the time of any recovery. An idle spare is a member of the map with no communicator: it votes, forwards, lends its links and keeps the register.

| question | chosen | not taken |
| --- | --- | --- |
| May `rejoin()` give another rank? | No. It throws, and the launcher restarts the node as a spare. | Every program reads `rank()` once. The documented loop would have gone on as rank 7 with the state of rank 5, and no call could have told. |
| How many spares? | Under half of the nodes. | A collective needs only the holders, and a decision any majority. So a majority of idle spares could have run the job a second time, beside holders that were only cut off. |
| Which spare? | The home itself, then its machine and row, its machine, the nearest row. All ranks get one choice before any gets the next. | Rank by rank, one whose row has no spare left takes that of a row which needs it in the same decision. |
| An absent rank | It has a dead holder. | A state of "none" would have been a second case in every user of the table. |
| A node that is declared dead | The first map gives its ranks to a spare. | Leaving them absent needs a second rule for when a job waits. |
| Out of spares | Calls are compared, but only `leave` goes ahead. A launcher that nobody can give a node to ends the job after the isolation timeout. | Ending at once leaves no time to save. A program that always crashes uses up every spare, and would then hold its machines for ever. |
| A death as the job ends | It is taken over like any other, and the newcomer is left behind, as a restarted node is. | No takeover once a rank is leaving: a rank that leaves alone is found by the others' next call, which would be waiting for that takeover. |

**The model.** `check-model spares 1 3 0 2` explores 7,477,397 states in 37 s. It catches a restarted node that takes its home's rank without asking the map (two holders, after 109,456 states), and an idle spare that
reports itself unprepared (two outcomes, after 92,925). A ring of three with two faults, and 2x2 with one, did not finish in 400 s on a busy machine.

**Wrong guesses.** The first 600 seeded schedules had 17 complaints, none of a wrong result.

- 14 were a spare that was left behind at the job's end, as in the table's last row. The tester now excuses that one case.
- Two were the tester's own repairs, which restarted a node that had no live neighbour.
- One was the history checker. It took a rank's latest *line* for its call, but a holder that is cut off goes on calling after its successor has begun.

Later, seed 8,000,000,667 hung. Out of spares, a call was not even begun, so a rank that left and one that called never found that they differed. A waiting call now sends its first wave.

Of 12,750 further schedules, four failed, all by faults of the tester. In three (as seed 8,000,002,699) a rank of two died as it left, newcomers took both over, and the tester waited for the node that had finished.
In 8,000,005,916 spares drew a subgroup's ranks from the members that they had been admitted to, and the survivors from those of the split. So they waited for ranks that had no reason to call.

**Speed.** The main job on 32x33 with a spare column, simulated at full size, with one placement of the deaths: 1.021 of the bound before any takeover, and 1.020, 1.027 and 1.045 after 1, 3 and 10. Each map took 3.6 ms.

## What was not built at first, and how it was to fit

[Checkpoints](checkpoints.md) and [moves](retiring.md) say what was then done.

- **`restore_needed`** is one more flag of a verdict. Any decision with `takers` after the first sets it, in a job that has named its state, and a committed restore clears it. `Attempt` then fails calls where it now holds them back for want of a holder.
- **A checkpoint's copy** goes to a peer that is chosen by homes and found by `Holders::holder()`, so all nodes derive it from the map. `restore` remakes the copies that the takers lack.
- **Going home and retiring** are moves of living ranks. A committed blocking save would name them in its report, and `give_out_ranks()` treat those holders as not surviving. The old holder finds its home gone from the map, gives `moved`,
  and ends; the launcher's restart of a process that has lost its rank serves as it is. A retired node needs a list in the decision, which keeps it out of `free`. Invariant 2 changes then, so the model comes first.
- **The benchmark** reads holders from `Statistics::moves`, and its result has them for each map. `takeovers[]` and `seconds_behind` follow from those. An idle spare has no rank to report its links' counts.
- **The ocean** sizes its basin by `grid()`, which includes the spares' places. It needs the extent of the homes instead.
