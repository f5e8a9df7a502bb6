# Ten deaths and their repairs on `a3857bd4`

It ran on a fresh, idle machine of 32 cores (virtual, AMD EPYC). No run was repeated for a better figure, and none is left out.

    benchmarks/deaths write workloads/replay.toml --grid 32x33 --deaths 10 > deaths.toml
    gridcast bench deaths.toml --scale 50 --no-faults --json calm.json
    gridcast bench deaths.toml --scale 50 --json struck.json
    benchmarks/deaths compare calm.json struck.json

That is 37 timesteps on 32x33 with four ranks a node. The undisturbed job ran first, once, and the struck one twice. A third was left out for lack of time, since each takes about seven minutes.
Times are in seconds, and losses are in the order of the result's `takeovers`.

| | first run | second run | undisturbed | aim |
| --- | --- | --- | --- | --- |
| Deaths lost | 5.76, **13.76**, 5.85, 4.67, **10.67**, 4.33, 4.44, 4.06, 4.97, 3.88 | 5.96, 5.28, 5.19, **12.09**, 4.89, 5.31, 4.88, 5.00, 5.60, 5.03 | | 10: **missed** by 3 of 20 |
| Repairs lost | 13.29, **17.60**, 9.04, 9.72, 7.54, 10.32, 6.28, 7.32, 11.05, 6.67 | 8.56, **14.75**, 12.96, 13.70, 7.93, 7.88, 8.09, 13.83, 7.52, 7.08 | | 3: **missed** by all |
| Most behind the clock, which was at the end | **123** | **106** | **18** | 10, for one death |
| Takeovers and moves that were replayed | 20 of 20 | 20 of 20 | | |
| Digests alike | 148 of 148 | 148 of 148 | | all |
| Wrong results; conflicts | 0; 0 | 0; 0 | 0; 0 | none |
| The first four timesteps; the last four, without saves (medians) | 6.80; 5.70 | 5.73; 5.70 | 6.40; 5.96 | |
| Saves | 9.33, 8.68, 6.87, 7.72, 7.41, 7.61, 7.15, 2.74 | 2.23, 7.83, 7.07, 7.36, 6.96, 7.57, 6.87, 6.75, 2.52 | 2.45, 2.32, 2.38 | |
| CPU stolen by the host | 8.5% | 1.0% | not recorded | |
| CPU seconds a timestep | 125 | 115 | not recorded | |
| The whole run | 424 | 395 | 358 | |

Neither struck run had a split outcome, an order violation, a partial output or a problem. These faults come every three timesteps, far more often than the target's, so their losses add up.
The lag is therefore no measure of one death's. **The undisturbed job did not keep its clock either**, perhaps since the host was stealing CPU, as it was in the run that followed.

The timesteps, from 0. Deaths struck in 4, 7, 10 and so on to 31, and each node restarted in the next.

    first:  6.9 6.6 6.7 7.1 12.5 6.8 6.2 20.5 8.2 8.0 12.6 15.8 6.9 11.4 6.7 5.8 17.4 6.2 5.7 11.1 14.3 6.1 11.2 6.4 13.4 10.8 6.3 5.9 11.7 14.1 6.0 10.6 13.4 5.9 5.6 5.7 8.4
    second: 8.2 5.6 5.7 5.7 11.7 6.3 6.0 11.0 14.3 5.9 10.9 6.3 6.0 17.8 6.5 5.9 10.6 13.7 6.0 11.0 6.4 13.0 10.6 6.3 5.9 10.7 13.8 6.1 11.3 13.3 6.1 10.8 12.8 6.1 5.7 5.7 8.1

The three deaths over 10 s are those of timesteps 7 and 16 in the first run, and 13 in the second. Each time, the node that had died before did not seem to have moved home yet, as the timesteps since were short.
So a death's figure may include that move and its save, and a repair's may include a death. That is a reading of these lists, and was not traced then. [It has been since](../decisions/what-repairs-cost.md).
