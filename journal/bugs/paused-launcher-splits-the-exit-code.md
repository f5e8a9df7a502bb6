# A launcher that was paused over the job's end exited with 0, and the others with 1

**How it showed.** An independent tester stopped one of three launchers for 22 s, during which all ranks finished. The others took its machine for lost. Once woken, it exited with 0 in silence.

**Cause.** It read the others' last standings, which were idle, and could not tell that they had ended without it.

**Fix.** The others cannot tell such a pause from a lost machine, so their 1 stands. A launcher that finds that it was frozen for 14 s or more now needs a later standing of its own to come back, from launchers that have not
ended without it. Otherwise it counts itself as lost.

**Tests.** `jobs.PausedLaunchers.one_that_the_others_have_given_up_ends_with_their_code`, and `all_may_be_paused_together_over_the_end` for the other side.

**Cost.** A launcher's standing has one more field. If a rank of the frozen launcher failed, that one exits with its code, which the others never heard.

An independent tester paused one of three launchers over the end for twelve lengths from 13.5 s to 17 s, and all three always had the same code.
But with the fix as first written, when two of the three were paused for 20 s, those two exited with 0 and the third with 1, as before it (6 of 6).

**Still open.** By reading: the two echo each other's standings, and the third has gone before either hears how it ended. Trusting no echo from a launcher that was frozen would fail a job
whose launchers were all paused together. No fix has been tried. Test: `jobs.PausedLaunchers.so_do_two_that_were_paused_together`, which is expected to fail.

**Since mended.** Echoes no longer count. A launcher that was frozen waits to hear afresh of every other one, which takes a second if they are there. One that has gone with its own share done has ended without it.

**A race was left**, which failed that test once on a busy host. The first launcher's last word may reach a frozen one only through the other, late. Over a second after the thaw it passed for fresh news,
and once the first had been found gone it was not looked at. With one launcher frozen 7 s earlier and thawed 1.5 or 3 s earlier, that one gave 0 in 6 of 6 runs.
News now counts only if more follows a second later, with no refused call between, and the last word is read at the end. Test: `so_does_one_that_hears_of_the_first_only_through_the_other`.
