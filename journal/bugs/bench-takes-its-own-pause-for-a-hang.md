# `gridcast bench` took its own pause for a hang

**How it showed.** An independent tester stopped the launcher for 50 s while its ranks went on. It then reported a hang and ended the job (4 of 20). With the whole job suspended it did so in 7 of 9.

**Cause.** The time since the last sign of life included the launcher's own pause, and its overdue timer could run before it had read the reports that waited.

**Fix.** If that timer is a second late or more, the delay is not counted.

**Test.** `jobs.SuspendedBenchmark.does_not_take_its_own_pause_for_a_hang`.

**Cost.** A real hang is reported later by the length of such pauses.

**Elsewhere.** By reading, `gridcast check` too gives up on a phase through which it was paused. That was left, since what such a phase measures is worthless.
