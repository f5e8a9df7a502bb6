# A stop between two attempts parted the hosts of a run with standbys

**Found by** `tests/jobs/stops/ways_to_stop_test.py`, which takes each way to stop through each state.

| how it showed | cause | fix |
| --- | --- | --- |
| `gridcast stop` came as an attempt failed. That host stopped, and a standby took its place. | A host with no place and no launcher in reach ended at once. | While it hears enough hosts for an attempt, it waits up to 25 s for their launchers, or takes its order into a place of its own. |
| After a stop at a checkpoint, the standby waited for ever, in 2 of about 20 cases under load. | The attempt that saved was over before the standby had begun to stand by for it. | A host ends with 75 once one that it has seen at work has saved and ended, and no launcher is left. |

**Test.** `jobs.StoppedWhileAnAttemptFails.*`. It shows the second only now and then.
