# The main job on links that wear out and heal

`tools/slow-grid` runs it at `--scale 100`, once without faults and once with. These are single runs, on a host of 32 cores that other work kept at load averages of 100 to 1,500.
Times are seconds for a timestep. A healthy one took 5 to 10.

| nodes and cores | a tenth at 10% | a quarter at 10% | all at 50% | healed | maps | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 64 on 32 (1) | 6 | 30 | 13 | 5 | 7 | All held, in 180 s for both jobs. |
| 256 on 32 (1) | 25 | 45 | 18 | 7 | 13 | All held, in 230 s. |
| 1,024 on 32 (1) | 43 | 109 | 91 | 87 | 42 | All held, in 517 s. |
| 1,024 on 4 (2) | 77 | stopped after 7 minutes | | | | **Healthy links were cut**, three times: [planners crowded nodes out](../bugs/planners-crowd-out-nodes.md). |
| 1,024 on 4 | 76 | 328 | 430 | 349 | 23 | All held, in 1,436 s. |
| 256 on 1 | 30 | 68 | 97 | 87 | 15 | All held, in 516 s. |

(1) Before maps [waited for their planning to pay off](../bugs/slow-links-take-many-maps.md), and before planners gave way. (2) Before planners gave way.

Where nodes share cores, the long timesteps are mostly planning, which every node does for itself. The last map came up to six timesteps after the heal.

## Schedules

Of the first 400 that slow or cut hundreds of links (`tools/fault-campaign --family blight`), two showed [a port that stayed slow](../bugs/healed-port-stays-slow.md).
In a third, 6000000155, a real link that had been slowed to 7.5 kB/s was dropped. A packet may take longer than the suspicion timeout there, which
[the promises](../../docs/promises.md) gave as a limit, so the tester now allows it. The next 200 drew no complaint.
