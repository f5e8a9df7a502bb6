# One refused call marked a live launcher as gone for good, and the next job was let into a stopped one

**How it showed.** A firewall on one of an independent tester's two machines answered with resets for 1.5 s, and the job recovered. Later that machine was cut off, and the job was stopped there.
The next job, with another input, was let in, and a sum of old and new inputs succeeded (3 of 3).

**Cause.** A refused call counts as having [seen a launcher go](half-refused-after-a-power-cut.md), and nothing took that back.

**Fix.** Hearing from that launcher again does.

**Test.** `jobs.HalfUnderALauncher.nor_because_calls_to_their_launcher_were_once_refused` fails without the fix.

**Cost.** None.

**What this left.** If the cut itself began with resets, and the stop was missed, the runs were mixed (3 of 3). The first machine sees a reset, a refused call and then a new launcher, just as if the old one had been killed.
Refusing that would keep every killed machine of two from coming back. The stopped machine now [remembers the stop](missed-stop-lets-the-next-job-in.md).

**An independent tester** ran the first case again, and the runs were kept apart in 3 of 3. So they were when the silent cut came only 1.5 s after the resets, or after four spells of them (2 of 2 each).
A cut that begins with resets still mixed them. Half of the machines came back in 16 of 16 jobs, 15 of them on two machines: up to 20 s after a kill or an interrupt,
after or during resets, and with either launcher paused at the kill. No regression was found.
