# One lost disk of two strands a run

**Open.** `jobs.OneLostDisk.is_outlived_by_a_run_on_two_machines` shows it.

It was [a choice](../decisions/checkpoints-on-disk.md). An independent check of the promises pointed out that promise 13 says "any one machine's disk".
The other disk has every part, but one of two is no majority, so the run waits for `--lost-disks`.

An empty folder may be a disk that is only unmounted. If either disk could go on alone, each might do so in turn, and the second would go back past
what the first had confirmed. No fix has been tried.
