# Verdicts on the known limits of replays and of copies in memory

| what happens | verdict |
| --- | --- |
| A read error in a replay's record kills the process. | [Fixed](../bugs/trouble-with-a-record-kills-its-keeper.md). |
| A rank and its keeper die before the survivors' next call. | [Fixed](../bugs/lost-copies-wait-for-the-programs-next-call.md). The window is now the time that the copies take to cross the network. Two deaths within that are as good as one loss of both nodes, which two copies cannot outlive. |
| Only idle spares outlive a loss. | Open, but no longer brought about by [a move](../bugs/a-move-leaves-a-state-where-one-loss-takes-it.md). See below. `jobs.ADamagedMesh.keeps_its_checkpoint_if_only_spares_are_left`. |
| One machine has half of the nodes and most ranks, and its nodes die in turn. | Fixed if the first death leaves time to remake the copies, and otherwise open. See below. `jobs.TwoMachinesWithDisksAndSparesOnOne.outlive_the_first_in_turn_in_memory`. |
| A timestep that is declared replayable depends on something outside the state, or a program infers its step from `reopen()`. | The program's breach of two rules that the manual states. The library sees only the state and the calls, and compares all of those. A value that reaches neither is the same to it as none. |
| A job that loses its majority loses its checkpoint in memory. | Impossible to mend. A minority cannot tell the others' deaths from a cut, behind which they go on and confirm newer checkpoints. If it restored its own, two sides would both go on. |
| If all ranks die in turn and no launcher remembers, or the folders are unmounted under `gridcast run`, that passes for a first start. | Impossible to mend. Every process and file that the job can read is then as at a first start, so any rule gives both the same answer. A named run has a record, and refuses. |
| With `near-partners`, the rows that a second lost row cuts off die or are restarted. | Impossible at that setting's speed, and it is off by default. To outlive the death of either piece, each must hold every state, which is [the 32.8 s](../decisions/keeping-needed-nodes.md#what-it-costs) that the setting is there to avoid. |

## Copies on idle nodes in every save

Both open rows need that. What was tried:

1. **Remaking copies at once.** It is built. The first deaths of such a loss hand ranks to the spares, which then get their share of the images. With that the machine's loss is outlived in memory (`outlive_it_in_memory_if_there_is_time_to_remake_the_copies`), and the mesh's was in one run. So the tests of both losses now hold the remaking up, as long states would.
2. **Images on an idle node.** It is built for a move, where they need to last only until the next decision.

To do the second in every save was thought through, and not built:

- The step that confirms a save would have to reach the idle keepers too. It may be a request, or the last of 16 pieces, and deliveries are neither.
- An idle keeper would hold two saves. A mover's vote tells a successor which save is the last, but in these losses no rank is left to say so. The keeper would have to learn each commit as listeners do, and act on its own if it is only prepared.
- It would hold every state of a loss, twice, within the record's room.
