# A host misses the end of its run

Its `resume` then waited, until another machine ran `resume`. No result and no checkpoint is affected.

**How it hid.** The launchers' simulator excused every host once any machine, disk or `resume` had gone down near the end. Two independent checks called that too wide.
It now excuses only a host that had heard of the end and then went down, or all if every host that saw the end went down. 12 of 30,000 schedules then failed.
I first counted only a letter as having heard. A host that exited with the end's code, with a disk that could not take it, now counts too. That is a limit in the manual.

| cause | fix |
| --- | --- |
| A host said that it knew of the finish before its disk did, and rebooted. Or its disk could not take the finish at all. Nobody left it a letter. | It says so only once its disk has the finish, confirmed. |
| A host had given up behind a cut, and heard only in its farewell that most disks had the finish. | It looks once more as it closes. |

That left 6 of 100,000, each with a reboot or a healing cut within a second or so of the end. To count a closed port as gone, or a host that the others ended without, mended none of them.
They had one fault in common: each sender guessed who would not need a letter. Now every host gets one unless it has said that its disk has the end.

| seed | cause | fix |
| --- | --- | --- |
| 39843 | It had written the finish as provisional, rebooted, and still seemed to be in reach. | That rule. |
| 3257 | It had told its exit code, but its disk was full, and it rebooted. | That rule, among standbys. |
| 60333 | A launcher that was closing took the letter and dropped it. | A messenger calls twice more. |
| 76908 | It had the letter, lost its port, and forgot the letter with its gossip. | The letter is kept. |
| 37063 | The senders' disks were unmounted as they exited. | They send what they saw before. A messenger outlasts 30 s without its folder. |
| 89892 | All who had ranks had rebooted, and only a standby had seen the attempt. | It sends letters too. |

That rule at first left a messenger in 2 of 25 runs with no fault, on six hosts with slow disks. So a launcher now waits for those in reach to confirm what they have written, and the simulator checks that.
That check at first also failed 136 of 100,000 schedules in which a stop met the start or the finish. Some disk then lacks the end, so the letter is due, and the check now leaves those out. Such a messenger may stay for its day.

That excuse hid letters to hosts whose disks did have the end, in 8 of 20,000 schedules. Such a host exits before the letter comes, so the messenger stayed for its day, and under systemd so did `resume`. The check now looks at each addressee's disk.

| seed | cause | fix |
| --- | --- | --- |
| 7313 | With standbys, a stop came before any attempt. A host left without waiting for another that was just recording it. | It waits for those in reach that have a place, for at most the 2.5 s that it already had. |
| 24410 | Without standbys, only a launcher that had begun waited for the others to confirm. | One that is still gathering waits too. |

To wait for every host in reach, standbys with empty folders too, made such a stop take 2.5 s longer, and mended less.

The scenes are in `tests/launch/simulation/scenes`. Under systemd, `resume` now stays to tell of a stop too. It changes its process's name, by which `gridcast stop` knows not to wait.

**Still open** is a host with an empty folder, such as a standby that has never had a place, and was down at the end. It cannot tell a letter about its own run from one about an earlier run of that name, whose folder somebody has yet to empty.
