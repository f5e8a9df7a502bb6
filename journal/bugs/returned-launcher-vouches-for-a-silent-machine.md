# A launcher that had just come back let the next job into a stopped one

**How it showed.** An independent tester interrupted the third of three machines, cut the first off, and stopped the job on the second. The next job, with another input, was started on the third and then on the second.
Both were let into the first machine's run, and sums of old and new inputs succeeded (3 of 3). In the other order the runs were kept apart.

**Cause.** At exactly half, a launcher is let in only if [its machine's last one was seen to go](half-refused-after-a-power-cut.md). The third machine's new launcher was told the second's last standing, which was old,
and took it for a fresh beat. It then found that port closed, and so had "seen it go".

**Fix.** Only a launcher that has itself just heard from another, over a connection between the two, can see it go.

**Test.** `jobs.HalfUnderALauncher.nor_are_they_on_the_word_of_a_launcher_that_has_just_come_back` fails without the fix.

**Cost.** Each launcher is connected to only some of the others. If exactly half of the machines go at once, one whose neighbours all went with it is not let back in.

**An independent tester** ran the first case again in both orders, and the runs were kept apart (6 of 6). Up to half of 2 to 8 machines were killed or interrupted and run again, and were let back in, in 28 cases. Three things did not hold.

- The cost is larger than is said above. Only the launchers that *call* a machine find its port closed. With machines 3, 5, 6 and 7 of eight killed, and run again 7 s later, machine 7 was refused and the job was ended,
  though two of its neighbours had survived (7 of 7, and 0 of 6 before the fix).
- An older bug mixes runs, since "seen to go" is never taken back. The second of two machines answered with TCP resets for 1.5 s, and the job recovered. 15 s later that machine was cut off, and the job was stopped there.
  The next job was let in, and a sum of old and new inputs succeeded (3 of 3). So it did when the cut itself was made of resets (3 of 3). Both happen before the fix too. A silent cut, or one with ICMP errors, kept the runs apart.
- Before the first map, a launcher that has just come back still counts towards "most of the machines". The third of four was interrupted, and the job was stopped on the fourth while that was cut off. The next job was let in on both,
  and summed old and new inputs (2 of 2, and before the fix too). On the fourth alone it was refused. That was the documented rule, but it had the same effect as this bug, and [is fixed](next-job-let-in-before-the-first-map.md).

**Still open.** That refusal is wider than the cost above says: it is enough that all the launchers that call a machine went with it. Calling a machine once its own connection closes might mend it, and was not tried.
`jobs.HalfUnderALauncher.come_back_on_eight_machines_whichever_they_are` is expected to fail. The fix stays, since mixed runs are worse.

**Closed.** A process now [founds a run or names one](../decisions/runs-never-mix.md), which replaces the rules above.
