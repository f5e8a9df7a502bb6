# Sending images home ahead of a move

**The problem.** A repair lost 6.15 s with its save in the simulator, and [9.3 to 10.3 s](replay-records.md#what-a-death-costs) on 32x33 real nodes. The aim is 3 s.
It was three states through one port, in turn: the save, the third copies, and the newcomer's fetch.

**The floor.** A save fills every port in both directions. The mover's image and the one that it keeps need a further copy each before it goes, which is one more state on some port, unless it is cut into stripes.
The home's port is idle all that time, and so is the mover's after the save. So the fetch need cost nothing: 2.05 s besides the save.

| way | besides the save, s | verdict |
| --- | --- | --- |
| As it was | 4.1, simulated | |
| **The mover sends its image to its idle home, in the step that makes the third copies** | **2.05**, simulated | Built. The image there counts as no copy, so nothing about safety changes. |
| The save's copy passes through stand-ins in stripes, and the fetch stays | 2.6, calculated | A new kind of copy, for less. |
| Both | 0.6, calculated | The only way under 3 s with the save. Not built. |
| The home hears its image in a broadcast | 2.05, calculated | It needs nothing new of listeners, but serves one mover a save. |

An exchange whose ranks all know its messages needs no census, and listeners can take part in it (`engine/deliveries.hpp`). After the takeover each rank sends its image to itself, from what its node has kept.
A node that retires does not know its spare, so its ranks fetch as before. So do ranks whose move is not replayed.

## What each change gains

`replay.toml`, simulated on 4x5 at full size, with one death and its repair.

| | the repair's timestep takes longer by, s | of that, a save that the repair forced |
| --- | --- | --- |
| `039f753c` | 6.16 | 2.05 |
| [Going home in a save that is due](fewer-forced-saves.md) | 6.15 | none |
| And sending images home | **4.10** | none |

So a repair costs 2.05 s that the job would not have spent anyway, where it cost 6.16. On 8x9 at scale 20, twenty repairs of one to three nodes lost 6.2 to 6.4 s with their saves, and now 4.1 to 4.2, but for two of three nodes: 4.6 and 4.9.
On real processes, on 3x4 with four ranks at scales 10, 20 and 50, a repair with its save lost 4.20, 4.25 and 4.26 s, beside 6.28, 6.35 and 6.36 for `039f753c`. Each pair ran once, side by side on a full machine. 32x33 was not run.

**A wrong guess.** My test's move took 1.45 s where its two parts came to 0.4. The newcomer told the others that it had caught up only in its next call, so a model that computes first computed twice in turn: the newcomer, and then the rest.
The benchmark computes last, and never showed it. A newcomer now waits for the world to be freed if the others are still in the save that moved it. That took the test's move under 0.5 s.

## Checks

`tools/check-model sent_home 3` has 580 states, and finds its four planted bugs. 700 schedules of the family `replays` and 300 of `spares` had no complaint.
`GoingHome.*` kills the home, the mover, its partner and another spare at six moments of a move, and cuts links under it.
