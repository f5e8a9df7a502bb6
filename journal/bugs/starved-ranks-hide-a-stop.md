# Starved ranks hid a stop and a blackout from the report

**How it showed.** Three tests of `HinderedJob` each failed once under load. We ran their jobs on one core, beside 30 busy loops of a higher priority, which made timesteps five to ten times as long.
The stop was then named in 0 of 6 jobs, and so was the blackout. There were three causes in the report, and two in `tools/hindered-job`.

| cause | evidence | fix |
| --- | --- | --- |
| A rank's pauses counted only if together they were longer than all its waits for a core. | A stop of 2 s beside 5.2 s of waits gave `paused` 0. | A benchmark's rank counts SIGCONTs. After one, its longest pause counts. |
| A machine's lateness was added up, and excused a stall as long. | 6 s of lateness excused one stall of 4 s with 30 timeouts. | A stall with timeouts is excused only by the longest single absence. |
| A cause must cost a quarter of what the worst does. | With the two fixes above, the stop was named in 2 of 6, and the blackout in 3. | The worst pause or blackout is named anyway if it outlasts the bound and a second. |
| The blackout started four programs. | Beside 20 loops of equal priority, it missed the job in 3 of 4 runs. | One `tc` waits from the start. It struck in 6 of 6. |
| The hogs could all move to one of the two cores. | With a loop from another login on the other, 15 of 16 did, in two runs of two. Linux shares cores between logins first. | Each is pinned. |

With all of them, each was named in 4 of 4 starved jobs. The last cause fits the failure, in which both cores were busy and the ranks still got all that they needed, but our two runs were slowed all the same.

To read each thread's wait for a core at every pause would need no signal, and would also tell a frozen container from a queue. It was not built: it costs a read of `/proc` up to 20 times a second in each starved node.

**Test.** `Delays.AStopIsTold*`, `Causes.ManyShortWaits*` and `Causes.APauseThatOutlasts*`.
