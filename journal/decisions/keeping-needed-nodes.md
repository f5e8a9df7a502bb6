# Keeping the nodes that a second lost row cuts off

**The problem.** [After a lost row](saves-after-a-lost-row.md) a save took 35 s on 33x32, where the aim is 2.6. A second lost row cuts the cylinder in two, the smaller piece is left out and forgets its
checkpoints, and so every copy had to cross the middle. No routing can help: the links allow 32.8 s.

**By default the aim is still missed.** The design below meets it, but is less safe in one way, and so is the setting `near-partners`, which is off.

## The designs

| design | a save on 33x32 | verdict |
| --- | --- | --- |
| Far partners, as before | 35 s, simulated | It stays the default. |
| Near partners alone | 2.08 s, simulated earlier | A second lost row takes states. |
| Near partners, and a far copy in the background or on disk | 2.6 s, calculated | Not built. The far copy needs 33 s of the middle links, so it is never the confirmed checkpoint. |
| Nodes that are left out leave their images with their launcher | 2.06 s, calculated | Not built. Images would need versions, idle nodes would have to serve them, and a restore could never tell when to stop waiting. |
| **Near partners, and nobody is left out who is needed** | **2.06 to 2.08 s**, simulated | Built, as `near-partners`. |

The earlier entry took it for granted that the smaller piece is evicted. But the majority gains nothing by that: it is too few for the ranks, and must wait for a repair in any case.
That repair joins the pieces again, since a new process carries surveys before it is admitted. So the majority simply makes no map until then, and the cut-off members are still members.
It only withholds decisions, so the agreement's safety is as it was, and checkpoints and takeovers are unchanged. `grid/needed_nodes.hpp` has the three rules.

In `workloads/lost-row.toml` going back now takes 8.3 s in place of 43.6. Timesteps take 5.23 s, so with a save in every four the job gains 1 s in 24.
On 13x12 with a spare row, and on 13x13 with a row and a column, a simulated save takes 2.08 s in place of 12.9. On real processes, 13x12 with four ranks at scale 50 saved in 2.26 s, once.

## What it costs

- **A second lost row and the death of the rows that it cuts off** now lose the checkpoint, as two neighbouring rows do on a whole torus. Far partners outlived that.
  `NewPartners.AreChosenOnceIdleSparesOrCutsHaveOpenedATorus` plays just that on 7x2, and failed with my first version. I first kept far partners on sides under eight, and made the rest the default. A review refused that, rightly: it only hid the loss from that test.
  No design can be as safe and meet the aim. To outlive the death of either half, each half must hold every state, and that is the 32.8 s. Even to outlive only the two rows beside the hole takes two images on a link, which is 4.1 s.
- **While the grid is cut in two, no call fails and no deadline passes**, as without a majority. An operator who restarts the cut-off machines loses the checkpoint, so the log says not to.
- **A needed piece has no timeout.** If the rest are killed for good, it waits until it is stopped, as a majority without spares always did. A launcher that can restart nothing still ends the job after `isolation-timeout`.
- **Jobs with disks cannot have it.** A named run's launchers give up an attempt in which they find no majority, and both pieces would. Its standby machines close the torus instead.

## Wrong guesses

- I first meant the rule to hold only while a whole row is missing. But partners outlast the map that they were chosen by, and one repaired node that joins nothing would have ended it. So it holds for good once a map has had it.
- To apply it in every job with spares would also give meshes near partners. But the death of a machine of three rows looks the same as a cut, and would then fail no call. That is the usual fault, so I left it.
- A piece is not needed merely by its own size: one row of 33 is fewer than the 65 spares of a row and a column. Whoever does not reach it lacks its neighbours too, which makes 99.

## Checks

`tools/check-model cut_offs` found no error for rings of 8 to 10 with 1 to 4 spares, in at most 6,157 states, and finds its four planted bugs.
`ALostRowOrColumn.DoesSoWithNearerPartnersIfNeededNodesAreKept` plays every further node, row and column against the partners, on tori of 4x4 to 7x6.
240 seeded schedules on 9x5 lost a second row or column, killed or silent, at once or in turn, and repaired it in any order. All ended with a calm run's bits. `tests/jobs/spares/cut_in_two_test.py` does so once on real processes.
