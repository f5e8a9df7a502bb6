# A link that damages packets was taken for one that flaps

**How it showed.** `launch.OnCall.AWarningNamesTheHostAtTheFarEndOfALink` failed in `.ci/run`. A link that damaged 30% of its packets was left out and called
cut, where it should have been given a lower share.

**Cause.** The [fix for recurring faults](recurring-faults-freeze-the-job.md) came to take any gap in the hellos' numbers for an outage, however short.
Each damaged packet breaks the connection, and each new connection begins with a hello, so such a link can lose several within milliseconds.

**Fix.** After a broken connection, a gap counts only if no hello came for `link-timeout`, as every gap once had to.

**Test.** `LossyLink.ThatLosesSeveralGreetingsAtOnceIsNotTakenToFlap`, which is simulated, and always fails without the fix.
The first test is unchanged, and shows the bug only by chance. With 60 at once and 8 s for each, 23 of 240 runs did not end before the fix, and 0 of 300 after it.
At `1a84f6e`, 0 of 240 did not.

An independent check found the link left out in 0 of 12 longer jobs, and in 9 of 12 at `1a84f6e`.

**Cost.** That check also found that a link which is cut for 300 ms in every second, and also resets or damages packets, now stays in the map at 90% (4 of 4 jobs, all of which
finished). It used to be left out, as it still is if the cuts last 600 ms.
That is [partly open](a-lossy-link-that-flaps-stays-in-the-map.md).
