# The audit's excuses

An independent check, by a model that wrote none of it, read `audit/excuses.py` and the ledger's excuses at `de68d559`, against the promises as they stood at `b901ad5f`.
It ran `audit/excuses_test.py`, and gave 19 more made-up records on 4x4 to `excuses_lapse` and `short_faults_evict_nobody`. "Passes" means that both accepted the record. It played no job.

**Of 14 excuses, six are allowed and confirmed from the record. Eight are wider than the promises, or not fully confirmed.**

`only_delays` narrows those of `excuses.py`: only a node that its scenario kills or lists as cut off may be left out. In `mixed-anyone-*` that is every node that is ever struck.

| excuse | verdict | reason |
| --- | --- | --- |
| The node's leader was stopped by a signal, or at a named point. | sound | The record has the process and the times. Another rank's stop excuses nothing. Its length is judged as a pause's. |
| Its machine froze, or lost every packet on all its paths to the majority. | sound | The record has the machine, the sender and the end. It is then judged as a pause or a cut is. |
| Declared dead nodes and cut links are no way round. | sound | They are in the settings. |
| `isolated`, after a time with no majority | sound | It takes 0.9 of `isolation-timeout` in one stretch, without the node's own pauses. |
| An excuse lasts until the node begins a successful call on the world, 1 s or more after the fault. | sound | A vote from that time may still bind a leader. In `audit/steps` it lasts for one success more, since that client writes only outcomes. |
| The ledger's refusal while a disk is bad | sound | It must be of a save or a flush, and name only disks that the story has as bad. |
| The node was paused, or cuts and stalls parted it from the majority. | **slightly wide** | Nodes, links and times are logged, and the limit follows the job's settings. But a cut of one direction counts as one of both. By default a pause of 2.1 s passes: only 2 s are promised, but the timeout is 3 s. |
| No side had a majority. | **wide** | That excuses any node. An eviction in one half passes after the other half has paused for 2.1 s. |
| Other nodes were absent, and left it no majority. | **wide** | Deaths count from their kill or logged end. But evictions excuse each other: 9 of 16 nodes that are evicted with no fault at all pass. Five do not. |
| One of its ranks abandoned a call. | **slightly wide** | Node, incarnation and time are confirmed. But it also excuses `isolated`, where `evicted` is promised. |
| One of its processes died of a signal. | **partly confirmed** | An earlier death or kill is on record. But with a strike that kills, or in a corner's job, a death up to 1 s after the eviction passes. It also excuses `isolated`. |
| Its machine or launcher was killed up to 1 s before. | **slightly wide** | Machine and time are confirmed. It also excuses `isolated`. |
| A process gave up in `join()` after an early kill. | **wide** in time | The kill is on record, and the error must name a missing process. But the whole job gets 120 s more, and for a restarted node no promise allows that wait. |
| Any `evicted` or `isolated` in `audit/ledger` | **not confirmed** | No cause is asked for. |

One rule may be too narrow. A node whose neighbours have all died must now lack them for as long as a cut, though deaths are noticed at once. No real job has shown that.

## What was narrowed

An earlier independent check, at `bf388af6`, found that all of these passed. Each is now refused, and `audit/excuses_test.py` or a forgery of `audit/steps` shows it.

- A pause of 2.5 s with a timeout of 6 s, one of 4 s with `evict-silent` off, and short pauses with a break between
- A pause of any length, where `heartbeat` and `suspicion-timeout` were both set, and there also slow, lossy, damaging or flapping links
- A stop of a rank that does not lead
- Any fault of any machine, for every node
- Neighbours that died 20 s after the eviction, and a majority counted by the first map
- Another incarnation's abandoned call, and a kill that followed the eviction
- `isolated` after a pause
- Any eviction in `audit/steps`
- Any refused save or restore while any disk was bad

The model that narrowed them held the new rules to 58 real jobs with 858 faults, most of them at a load of 60 to 90 on 32 cores. The rules objected to none.
One of those, `chaos-3`, breached `no_hang`, whose rule is as before: it was still computing 60 s after its faults. Its timeout is 400 ms, and the host had stopped a node for 3.3 s.

## Narrowed since that check

These verdicts are by the model that made the changes. `audit/excuses_test.py` forges each case.

| excuse | now |
| --- | --- |
| An abandoned call; a killed machine or launcher | Neither excuses `isolated`. |
| Other nodes were absent. | An eviction explains another only once it has a cause itself. |
| No side had a majority. | Others' pauses do not excuse a node that is with most of those that run. An even cut, or the death of half, **still** excuses any node. |
| A process died of a signal. | It does not excuse `isolated`. After a strike, or in a corner's job, the death may **still** come 1 s late. |
| A process gave up in `join()`. | The job gets more time only while a process is in `join()`. A restarted node's ranks may **still** wait there. |
| A pause or a cut; any ending in `audit/ledger` | **Unchanged.** |
