# Two seams: transfer and commit, and the port

## The problem

`Attempt` held a call's plan, its data, its lease of links and its commit, in 30 fields. A batch needs many transfers under one commit.
`Router` asked throughout whether it was emulated, and one queue held all that waited for any link. With four ports, a busy link would have stopped the other three.

## What was chosen

- `Transfer`, `Commit` and `LinkLease` know nothing of each other. `Attempt` remains as the hundred lines that join one of each.
  Folding it into `CommState` was the other way, and would have made the longest file longer.
- `Port` has all that depends on time, as `EmulatedPort` or `RealPort`. `LinkEnds` lies below both, and is the only way to the wire.
- `Outboxes` has a queue for each link, for an execution's packets and for a router's relays. The oldest goes first, and a refusal holds up
  the links that `Port::links_beside()` names. With one port those are all four, so packets leave in the old order.

A split flow's path was chosen when its packet left. It must now be chosen when the packet is posted, to know its outbox. The two differ only
when a lost packet is put ahead of others, so those are dealt their paths again.

## No packet changed

`HASH_PACKETS=1 fault-schedules` printed the same lines before, after the first seam and after the second: 1,020 schedules with 77,574,002 packets.
They are the first 300 seeds of the plain, link and communicator families, and the first 30 of the other four. In 681 of them a collective went on under a new map.

## No CPU was added

Instructions by callgrind, for `gridcast bench workloads/stratus-forge.toml --simulate --grid 8x8 --scale 10 --timesteps 1`.
Valgrind cannot reserve the simulator's 32 TiB of addresses, so `kArenaBytes` was 24 GiB in all three.

| | millions | to the row above |
| --- | --- | --- |
| before | 6,956 | |
| transfer and commit | 6,939 | 0.997 |
| port and outboxes | 6,837 | 0.985 |

Virtual calls were added. But packets are now passed by reference, and idle links and finished waves are skipped without a call. The parts were not counted apart.
Instructions do not show cache misses, and the port is one more block for a cold node to fetch. It is listed in the node's working set.

## What is still to do

- Two transfers of one number would have one label. A batch must add its step to `Label`, and `Router::pass_only` must then pass all steps.
- With four ports, `Execution::run` must let a lane fire when its own link's outbox is empty. It waits for all four.
