# Every pair of faults in a named run

`tools/fault-pairs --jobs 6` gives a named run each ordered pair of a reboot, a replaced disk, a full disk, a cut and a power cut.
The machines are network namespaces, three or five of them, on one host of 32 cores. A case passes if every `resume` ends with 0 by itself,
each step has the bits of a run without faults, and no restore goes back past a confirmed checkpoint.

| commit | cases passed | load of the host |
| --- | --- | --- |
| `b82bf671` | 840 of 840, in under an hour | 60 to 120, mostly from other work |
