# Two of the audit's set pieces failed by their own reading of `/proc`

**How it showed.** In [independent checks](../measurements/promise-verdicts.md), `growth` counted 31 descriptors where it had counted 30, and `launcher` once raised an error. The system was at fault in neither.

**Cause.** After each mismatch a node's own thread saves its flight recording, and has a file or folder open meanwhile. `growth` counted at any moment. Of 5,500 such counts in one job, 248 were 31 and the rest 30.

`launcher` resolved `/proc/PID/exe` for every process, just while those of a killed launcher were ending. Beside processes that kept ending, 700 of 18,000 such searches raised `FileNotFoundError` or `ProcessLookupError`.
The random jobs' search for what is left behind had the same flaw.

**Fix.** `growth` counts at a moment when nothing under the state folder is open. It leaves no descriptor out: after a minute it counts them all. It also compares descriptors and threads each by themselves, where
one descriptor fewer used to hide any number of new threads. Both searches now pass over a process that has ended.

**Checks.** In the same job, all 5,500 new counts were 30. With one descriptor leaked on purpose into the state folder, the count went from 30 to 31. None of 89,000 new searches raised an error, and they still found the processes.
These were run by hand, and no test of the tests was added.

**Cost.** A leak into the state folder takes a minute longer to be reported.
