# A launcher that had just come back let the next job into a stopped one

**How it showed.** An independent tester interrupted the third of three machines, cut the first off, and stopped the job on the second. The next job, with another input, was started on the third and then on the second.
Both were let into the first machine's run, and sums of old and new inputs succeeded (3 of 3). In the other order the runs were kept apart.

**Cause.** At exactly half, a launcher is let in only if [its machine's last one was seen to go](bug-half-refused-after-a-power-cut.md). The third machine's new launcher was told the second's last standing, which was old,
and took it for a fresh beat. It then found that port closed, and so had "seen it go".

**Fix.** Only a launcher that has itself just heard from another, over a connection between the two, can see it go.

**Test.** `jobs.HalfUnderALauncher.nor_are_they_on_the_word_of_a_launcher_that_has_just_come_back` fails without the fix.

**Cost.** Each launcher is connected to only some of the others. If exactly half of the machines go at once, one whose neighbours all went with it is not let back in.
