# The audit's excuses

An independent check, by a model that wrote none of it, read `audit/excuses.py` at `bf388af6` against the promises as they stood at `b901ad5f`.
It also gave 14 made-up records of one eviction on 4x4 to `excuses_lapse` and `short_faults_evict_nobody`. "Passes" means that both accepted the record.
No code was changed, so **the excuses that are too wide are still there**.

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
