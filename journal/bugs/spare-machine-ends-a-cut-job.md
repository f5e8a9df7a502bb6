# A spare machine that was refused ended a job whose other half was only cut off

**How it showed.** An independent tester cut one machine of two off, and ran the command on a spare with its address. The spare was refused, and the job was ended, though it would have gone on once the network was mended.

**Cause.** Any launcher that called with a silent machine's number was taken as proof that the old one had ended, since it held its port.

**Fix.** That holds only for the same address in the same running kernel and network namespace, so launchers now tell each other a fingerprint of those.

**Test.** `jobs.HalfUnderALauncher.are_not_taken_for_ended_because_a_spare_machine_calls`.

**Cost.** A machine that was rebooted looks just like a spare. If too few are left for it to rejoin, they now wait for `isolation-timeout`, or for the `gridcast stop` that the newcomer advises. The launchers' messages have one more field.

**Checked.** An independent tester reran the case, and the job went on after the mend. When two launchers of three were killed and run again on the same machines, the job was still ended.
