# Going home, retiring, and slow ranks

**The problem.** A repaired node stayed a spare, so detours piled up. A node that was due for repair could only be killed, which costs the timesteps since the last save. And one rank that ran a tenth of the time
made a job 9.5 times slower while `status` blamed nobody. [The manual](../../docs/spares.md#retiring-and-repairing) has the behaviour, and `checkpoint/hand_over.cpp` the steps and invariants.

## A move is a departure

| question | chosen | not taken |
| --- | --- | --- |
| Who moves a rank? | Its node leaves the map, inside a save. The usual takeover and restore do the rest. | [The first sketch](spares.md) had the decision move ranks off a live node, with a list of retired ones. That changes who may hold a rank, and the old process must end anyway. |
| What does that save give? | It is confirmed, and gives `restore_needed` with the movers in `left()`. | Restoring inside it and returning success. The newcomer goes on from its `restore()`, and the others from their `save()`. If calls lie between those two places, two timesteps could meet in one sum. Success without a restore would waste the work before the next call. |
| A death during the move? | Each image that the mover holds first gets a third copy. | Without that, one death beside the move loses a confirmed checkpoint. It costs one more state over a link's rate. |
| When is a third copy dropped? | By the restore, which remakes the second. | Keeping it until the next save would spare the restore half its time, 2 s for 256 MB. But its keeper would hold six states in that save, which is over 2 GB. |
| Who chooses among the wishes? | Rank 0, by its map. Each node may still decline. | Each for itself: two could take one spare, part the grid, or take both copies of an image. |

**The model.** `check-model moves 1` explores 5,391,717 states in 7 s, and `moves 2` 53,423,490 in 132 s. It catches a move without third copies (after 481,989 states), a move after their exchange has failed (454,938),
and, with two deaths, a third copy that outlives its checkpoint (17,528,266). `recovery.pml` needed no change, since it already lets any member end at any moment.
1,000 seeded schedules had 5,563 moves and 5,926 restores, with deaths aimed at two moves in five, and no complaint.

**An independent check** found three faults. An idle spare that retired ended as at the job's end, so its launcher restarted no node again. Homes that held each other's ranks stayed so for good, since none was idle. A home now first hands another's ranks to a spare. And only a mover's first rank asked its node to go,
so another of its ranks could get `restore_needed` from a second mover's going. Each now asks.

**What a move costs.** With 256 MB a rank, simulated: 2.05 s for the third copies, and 4.1 s for the restore, in which the newcomer's port takes in two images.
A port at 40% made the save itself take 5.83 s where it needs 5.12. The balancer saw relays as free beside it, and the slow flow waited in their queues. Such an exchange now borrows links, which gained 1.1 s on 12x13.

**On 1,056 real processes** the second death and the slow node [lost over 30 s](../measurements/figures-up-to-9997268f.md#takeovers), where simulations of small grids give 24.3 and 29.0. A timestep takes 5.6 s there and not 4.8, and both faults cost
about four. The first save after each takeover also took 5 to 7 s in place of 2.6, since 33 nodes on each core all plan its new pattern. One cause of that was the balancer, which spent 27 ms a node on relays before it chose to
borrow. It now skips relays that cannot win. That came after the run, so its gain there is not measured.

## Finding a slow rank

A node samples whether each rank has a call open, and how late its own wake-ups are. It tells its neighbours only while it mostly waits. A rank is slow by as much as it is away more than half of its peers.

| not taken | why |
| --- | --- |
| The call wave names the last caller | It is on every call's path, and a node that is stopped inside its calls is never late for one. |
| Comparing all ranks in a save | Jobs without checkpoints would get no word in the log. |
| `retire-below` and `rank-timeout` on by default | A rank with more work looks the same as a slow one. For that reason too, only a rank's home is retired for its computing, or it would use up every spare. |

**Wrong guesses.** The spare that took a slow rank over was named next, since its neighbours still remembered their waits. A failed call now clears all averages. And `status` went on naming a rank for seconds after it had caught up,
beside the real culprit. It must now have been away in the last second too.

## Retiring between saves

**The problem.** A slow node retired only in a save, and the job got there at its pace. At a tenth of the speed that costs up to nine intervals between saves.
[One bad week](../measurements/bad-weeks.md) missed its 30 s so.

| option | |
| --- | --- |
| End any slow rank's node as a crash | Not built. A root that writes its output alone looks the same, and would be killed in that write. |
| End a stalling node once its stalls, since it was found slow, outweigh the rest of the time since the save | In two real weeks it went after 16.2 and 16.7 s. The 6 s that finding it takes passed for useful work. |
| **That, with all its stalls since the save** | It goes about when it is found, or in a save that comes first. |

A stall is a late wake-up of the node's own thread, which no rank's work causes. So a spare that stalls may retire too, where one that computes slowly may not.
Nothing chooses among nodes that go at once, so they could take a state and its copy, or more spares than there are. Only a named run does this, since it then goes on from disk.
A node must have seen a save, or a machine that stalls from the start could end attempt after attempt. To the agreement it is a death, which `recovery.pml` allows at any moment.
