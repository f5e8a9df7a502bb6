# A refused machine that was outside the map ended a job that waited for half of its nodes

**How it showed.** One of an independent tester's three machines lost power, and the job went on with two. Later the second was interrupted, so the first waited for it.
The command was run again on the third, which was refused, and the job was ended: "no majority can ever form again" (5 of 5). In the other order all came back (5 of 5).

**Cause.** [A half that waits for a machine which cannot be let in is ended](launcher-remembers-a-refused-half.md). The launcher took any refused machine for that one.

**Fix.** A refusal counts only if the machine has a node in the latest map. Another is still refused until the half is back, and is let in then.

**Test.** `jobs.HalfUnderALauncher.are_awaited_though_a_machine_outside_the_map_is_refused`. Without the fix the job is ended.

**Cost.** A new job that is first started on such a machine no longer ends the old one. That waits for `gridcast stop`, as the newcomer advises.

**An independent check.** The first case went on in both orders. So it did with both commands at once, with the third machine trying twice, and with the second launcher killed. A half that had lost power was still refused, and `gridcast stop` ended the wait.
The check found an older bug nearby, which mixes two runs. The third machine is interrupted. The job is then stopped on the second while the first is cut off. The next job is started on the third, and then on the second.
Both are let into the stopped run (5 of 5, and 3 of 3 at `fcd28e5`; 0 of 6 in the other order), and a sum of old and new inputs succeeded: 402, where 600 was right.
By the code, the new launcher of the third machine takes the old status of the second for a fresh beat, finds its port closed, and so counts it as [seen to go](half-refused-after-a-power-cut.md).
