# Python's broadcast of a `timedelta64` lost its unit

**How it showed.** An independent tester broadcast `numpy.timedelta64(5, "ns")`, and got the integer 5. The same tester's `set_deadline(inf)` was rejected as negative.

**Cause.** A number comes back through `item()`, which gives a bare integer for the units that `datetime.timedelta` lacks. A deadline of over 292 years overflowed on its way to nanoseconds.

**Fix.** A duration comes back as a `timedelta64`. A deadline that is too long is said to be so.

**Test.** `jobs.Python.a_duration_keeps_its_unit` and `an_endless_deadline_is_not_called_negative` fail without the fix.

**Cost.** Durations in the other units come back as `timedelta64` too, and no longer as `datetime.timedelta`.

An independent tester broadcast durations of eleven units and `NaT` in a real job, and each kept its unit. Ranks that gave different units got a mismatch, and other numbers came back as plain ones.
Deadlines of up to 8.99e9 s worked, and longer ones, infinity and NaN raised `ValueError`, or `OverflowError` for an integer that no float can hold.
