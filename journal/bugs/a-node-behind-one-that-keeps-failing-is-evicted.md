# A healthy node behind one that kept failing was evicted (partly fixed)

**How it showed.** An independent check of [the second fix for recurring faults](recurring-faults-freeze-the-job.md) restarted node 3 of a line of five every 1.5 s.
Node 4 was evicted, though it was never out of reach for as long as a second. So it was when node 3 stalled twice for 3.5 s, and both had long been running again.
Before that fix it had stayed. The schedules of halves had met this too, and had been changed to allow it.

**Cause.** A node that fails twice is shunned, and only a survey with no majority lifted that. One that merely missed the nodes behind it did not.

**Fix.** A survey that misses a member and all of that member's neighbours lifts it too (`HoldDown::Lack`). It does so twice in a recovery at most,
or nodes that fail in turn could again leave no wave the time to end.

**Test.** `RecurringFaults.ANodeBehindOneThat*`, which both failed before. The schedules of halves again let nobody be evicted, and none was in 5,000 fresh ones.

**Cost.** Where a node may lie behind others, a recovery can wait through three more of their failures before it goes on without them all.

## In a long recovery

**How it showed.** An independent check added one member that keeps pausing for a second. The node behind was then evicted after all, within 3 to 7 s of the death that began the recovery.

**Cause.** No survey ended while the node in front was alive, so nobody noticed that the one behind kept coming within reach. The wait for it ran on as if it were silent.
The two pardons were soon used up, and each death also counted as a futile fall of the link, which was barred at the third. Pardons without limit were tried, and 13 of 30 simulated jobs still evicted it, against 14.

**Fix.** A member that has found no majority says so over each link that comes up, and joiners pass that on (`Stranded`). A member that hears this of one which it has been missing
lets its neighbour's next process in too, and the next survey that ends begins the wait for the missing afresh. So that such word can come at all, one new process is let in once a survey has
missed nodes behind others. All this stops once the recovery has lasted for five suspicion timeouts. It only delays a proposal, which the model allows at any moment, and changes no vote.

**Test.** `jobs.FaultsInTurn.a_node_stays_behind_one_that_keeps_dying_in_a_long_recovery`, which was expected to fail. None of the 30 jobs evicts the node now.
`the_rest_do_not_wait_for_ever_*` guards the limit.

**Cost.** There is a new message, and a flag each in `Findings` and `Stalled`. The rest of those jobs wait up to 10 s for an outcome, where it was 7, and 18 s if the node is evicted after all.
A recovery that misses nodes behind others can wait through one more failure, even if they are dead.

**Still open.** A map with both nodes needs one life of the node in front that lasts through a survey. If it lives only while another member pauses there is none, and the choice is to evict the node behind
or to let the job stand still for as long as that goes on. A wave that outlives the nodes in its tree might avoid both, though every call would still fail, since each death fails one. That has not been tried.
Fifty timeouts in place of five were. The node then stayed, but the rest had no outcome for the whole 29 s of the faults, where the guard allows 21. It was not kept.
`jobs.FaultsInTurn.a_node_stays_behind_one_that_never_lives_through_a_recovery` is expected to fail.

An independent tester ran real jobs on a line of nine, with one pausing member and one to three nodes behind the dying one. Those were evicted in 2 of 9 jobs, each time after 18 or 19 s, and in 7 of 9 at `e07fd12`.
At `07ed893` the five timeouts ran on the awake clock of the dying node's neighbour. Where that one and another member kept pausing for 2 s, the rest had no outcome for 73 to 81 s, against 18 to 23 s before, and the node was still evicted.
They now run on the real clock, so a pause can only end the wait sooner. `jobs.FaultsInTurn.nor_do_they_wait_longer_if_the_dying_nodes_neighbour_keeps_pausing` waited 50 s before, and 26 s now.
The changed test only lost its mark, and is as strict.

Another independent tester repeated that real job with the real clock, once, on a starved host. The rest waited for 36 s. With only the neighbour pausing, nobody was evicted in 3 of 3 jobs, but the node behind was in one more on that starved host.

## Behind a fresh cut

**How it showed.** An independent check ran seed 2,000,398. On a 2x3 mesh node 4 restarted twice, and in that recovery node 5's other link was cut. Node 5 was evicted, though it was in reach through node 4 for 3.5 s.

**Cause.** A node counted as behind others only if none of its neighbours in the map had answered, and the map did not have the cut yet.

**Fix.** One neighbour that has not answered is enough, if no link to the node is silent or shunned. Without that condition, two neighbours that both keep stalling pardoned each other:
18 of 500 recurring schedules waited over 40 s, against 5.

**Test.** `RecurringFaults.ANodeStaysThatACutLeavesBehindOneThatHasDiedTwice`, which failed before.
