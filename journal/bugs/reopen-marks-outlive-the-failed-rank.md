# The marks of a failed rank misled `reopen()` for ever

**How it showed.** An independent tester had two programs, each wrong in 5 of 5 jobs. In one, a rank was admitted while another was failing. After 100 good calls a third member was killed and was given an older
namesake, and the others had a successful 1006 for seven ones. In the other, a rank reopened and used what it had unwound. After a later kill the world stood in for that, and gave its child for a true orphan.

**Cause.** A newcomer's node took over the [*closing* and *dropped* marks](reopen-passes-over-what-was-unwound.md) as its own, and reported them in every recovery. Nothing cleared them, there or in the register.

**Fix.** A node keeps the marks of its admission only until a rank there reopens the communicator. No call can succeed on it before all have. The register follows the communicator's call root both ways.
Besides, an exception now [makes no mark](reopen-unwinding-with-a-call-open-closes-for-good.md).

**Tests.** In `jobs.Communicators`, `one_that_a_failing_rank_destroyed_is_not_passed_over_once_it_has_been_reopened` and `nor_does_the_world_stand_in_for_it` fail without the fix. They use no exception.

**Cost.** One more command and one more kind of register news, which change the protocol. The register no longer keeps a mark that only a node other than the call root has, as it did after a recovery.
If all members are then lost, it counts as open.

The tester's random jobs agreed with their model in all 118 runs, with one and two ranks a node. In 40 of those the ranks destroyed their handles and exited with 1, in place of an exception.

A second independent tester found both first cases mended, in 5 of 5 jobs each. Another 40 random jobs with kills and exceptions agreed with the model. What did break is in
[the part about exceptions](reopen-unwinding-with-a-call-open-closes-for-good.md).
