# A host misses the end of its run

**Partly open.** Its `resume` then waits, until another machine runs `resume`. No result and no checkpoint is affected.

**How it hid.** The launchers' simulator excused every host once any machine, disk or `resume` had gone down near the end. Two independent checks called that too wide.
It now excuses only a host that had heard of the end and then went down, or all if every host that saw the end went down. 12 of 30,000 schedules then failed.
I first counted only a letter as having heard. A host that exited with the end's code, with a disk that could not take it, now counts too. That is a limit in the manual.

| cause | fix |
| --- | --- |
| A host said that it knew of the finish before its disk did, and rebooted. Or its disk could not take the finish at all. Nobody left it a letter. | It says so only once its disk has the finish, confirmed. |
| A host had given up behind a cut, and heard only in its farewell that most disks had the finish. | It looks once more as it closes. |

**Left: 6 of 100,000**, the seeds 3257, 37063, 39843, 60333, 76908 and 89892. Each has a reboot or a healing cut within a second or so of the end, and four have standbys. Two are the scenes in `tests/launch/simulation/open`.
To count a closed port as gone, or a host that the others ended without, mended none of them. Nor did reading a letter later in the tick.
