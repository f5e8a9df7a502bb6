# A refused machine that was outside the map ended a job that waited for half of its nodes

**How it showed.** One of an independent tester's three machines lost power, and the job went on with two. Later the second was interrupted, so the first waited for it.
The command was run again on the third, which was refused, and the job was ended: "no majority can ever form again" (5 of 5). In the other order all came back (5 of 5).

**Cause.** [A half that waits for a machine which cannot be let in is ended](bug-launcher-remembers-a-refused-half.md). The launcher took any refused machine for that one.

**Fix.** A refusal counts only if the machine has a node in the latest map. Another is still refused until the half is back, and is let in then.

**Test.** `jobs.HalfUnderALauncher.are_awaited_though_a_machine_outside_the_map_is_refused`. Without the fix the job is ended.

**Cost.** A new job that is first started on such a machine no longer ends the old one. That waits for `gridcast stop`, as the newcomer advises.
