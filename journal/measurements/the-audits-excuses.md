# The audit's excuses

An independent check, by a model that wrote none of it, read `audit/excuses.py` at `bf388af6` against the promises as they stood at `b901ad5f`.
It also gave 14 made-up records of one eviction on 4x4 to `excuses_lapse` and `short_faults_evict_nobody`. "Passes" means that both accepted the record.
The table is of that commit. [What was changed since](#what-was-narrowed) follows it.

`only_delays` narrows them all: only a node that its scenario kills or lists as cut off may be left out. But such a node may then be left out at any time.

| excuse for an eviction | do the promises allow it? | is its cause confirmed from the record? |
| --- | --- | --- |
| The node was paused, or cuts and stalls parted it from the majority. | Yes, past `suspicion-timeout`. **Too wide:** the limit is always 2 s. A pause of 2.5 s passes with a timeout of 6 s, and one of 4 s with `evict-silent` off. So do two of 0.9 s that are 0.4 s apart. | Yes: nodes, links and times are logged. |
| The same, where `heartbeat` and `suspicion-timeout` are both set | **No.** The length is not checked, and a pause of 1 ms passes. | Only that it happened |
| One of its processes was stopped by a signal or at a named point. | For a leader. **No** for another local rank, which may only delay. | **Partly.** The record has the node, not the rank, and a signal's planned start. |
| Its links were slow, lossy, damaging or flapping. | **No** for slow links and damaged packets. But `short_faults_evict_nobody` takes this excuse back, except with those two settings. | Links and times, but not that anything was lost |
| Any machine had a fault. | **No.** Every node is excused, for as long as the scenario's longest fault. A stopped launcher passes, and so does a machine's return. | **No.** The log has neither the machine nor the length. |
| Other nodes were absent, and left it no majority. | Yes, if they were its way to the last map's majority. The checker counts the first map's, so it is wider once the map has shrunk. | **Partly.** An absence is dated back to that node's last success. If nothing succeeds meanwhile, neighbours that die 20 s after the eviction pass. |
| Declared dead nodes and cut links are no way round. | Yes | Yes, from the settings |
| One of its ranks abandoned a call, or exited. | Yes | Yes, by node and time, but not by incarnation |
| One of its processes died of a signal, up to 1 s later. | Yes: a node's ranks die together. | **Partly.** Node and start must match, but a kill that merely follows the eviction passes. |
| Any of these excuses `isolated` too. | **No**, only `isolation-timeout` without a majority does. A pause of 2.1 s passes. | **No.** `majority_needed` counts the wait from the job's first kill, cut or signal. |
| An excuse lasts until the node begins a successful call on the world, 1 s or more after the fault. | Yes: a vote from that time may still bind a leader. | Yes |

The jobs of `audit/steps` and `audit/ledger` do not use this file. They accept `evicted` and `isolated` without asking for a cause.

## What was narrowed

This is by the model that made the changes, so it holds no verdict. `audit/excuses_test.py` forges a record that must pass, and one that must not, for each of the rows but that of `audit/steps`, which has two forgeries of its own.

| excuse | now |
| --- | --- |
| A pause, cut or stall | It must last for over two thirds of the job's own `suspicion-timeout`, and to within 1 s of it. Breaks do not count, and one of two heartbeats begins the count again. With `evict-silent` off it excuses nothing. |
| `heartbeat` and `suspicion-timeout` are both set | No exception is left. |
| A stopped process | Only a leader counts. The record has the process, and the time of the signal. For a named point it has the time of the last look before it. |
| Slow, lossy, damaging or flapping links | They excuse nothing. |
| A machine's fault | The log has the machine, the sender and the end. A freeze hides that machine's nodes, and a path that loses all packets cuts its links. A lost machine's nodes are dead. Nothing else counts. |
| Absent nodes | A death counts from its kill or its logged end. An eviction counts from the first change of members after that node's last success. Nodes that were gone before the last success are not in the map. The absence must last as long as a cut. |
| An abandoned call | It must be of that incarnation. |
| A death up to 1 s later | A kill must be on record before the eviction, or the scenario must have the process end itself. |
| `isolated` | The node must have run without a majority for 0.9 of `isolation-timeout`, in one stretch since its last success. |
| Any eviction in `audit/steps` | The same rules hold. That client writes only outcomes, so faults count from one success earlier. |
| The ledger's refusal while a disk is bad | It must be of a save or a flush, and its reason must name that disk and no other. A refused restore is never excused. |

The new rules were held to 58 real jobs with 858 faults, most of them at a load of 60 to 90 on 32 cores, and objected to none.
One of those, `chaos-3`, breached `no_hang`, whose rule is as before: it was still computing 60 s after its faults. Its timeout is 400 ms, and the host had stopped a node for 3.3 s.

**Still wide.** `audit/ledger` asks no cause for an eviction. A time in which no side had a majority excuses any node. A cut of one direction counts as a cut of both.
