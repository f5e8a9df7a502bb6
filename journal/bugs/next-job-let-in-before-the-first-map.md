# Before the first map, most of the machines let the next job into a stopped one

**How it showed.** No rank had joined yet. An independent tester interrupted the third of four machines, cut the fourth off, and stopped the job there. The next job, with another input, was started on those two.
Both were let into the old run, and a sum of old and new inputs succeeded (2 of 2).

**Cause.** Before the first map, a launcher was let in if most of the machines were heard. The third was let in as [seen to go](frozen-launcher-takes-in-the-next-job.md), and then made up that majority for the fourth.
Not counting it would have mended only that order of events: three machines that had all missed the stop let the fourth in as well.

**Fix.** Before the first map, a launcher is let in only if its machine's last one was seen to go, however many machines are heard. That map needs every node, so a run that was stopped on one machine never has one.
The stopped machine's [own note of the stop](missed-stop-lets-the-next-job-in.md) keeps it out too, but a reboot may remove that. This rule needs no disk.

**Tests.** `jobs.BeforeTheFirstMapOnFourMachines.*`. The two with a stop remove that note, and fail without the fix. The third shows that machines which were killed or interrupted still come back.
The tester's case, with each machine in a network namespace, summed 1, 1, 100 and 100 to 202 before the fix. Now the fourth machine is refused.

**Cost.** Availability. A machine that falls silent before the first map, as in a power cut, can no longer come back: the job must be stopped and started again, as it had to be on two machines. It has made no call by then.
The same goes for a killed one if [all the launchers that call it](returned-launcher-vouches-for-a-silent-machine.md) went with it, and for the whole life of a job whose programs never join.
It can also keep out [one that was killed while it still waited](launcher-killed-while-waiting-is-kept-out.md).

**What is left.** A cut that [begins with resets](refused-call-marks-a-launcher-gone.md) still passes for a launcher's going. Then, and after the first map, only the note keeps the runs apart, which is a known issue.
