# A repeated last call gives another result

**Found by** an independent check of the changes to the client.

**How it showed.** A closing loop summed the heat and then the salt, but after a restore only the salt. A rank died after it. The newcomer got 3001 for 4: its salt, and the heat of the others.
In another program the newcomer was the root of a last broadcast of the time. That succeeded, though no other rank ever had its value. Both jobs ended with 0. In `b901ad5f` they failed with `mismatch`.

**Cause.** `serve_newcomers()` finds a kept call by its place and signature, which all turns of a loop share. Nothing checks that the call gives what it gave the first time.

**Fix.** A call with data is rehearsed on copies. A leaver goes on to the real call only if its output has the first one's checksum.
That alone misses a newcomer that gives zero in each turn, so a key that two calls may have had is refused. It also misses a gather or a broadcast to the newcomer,
whose result no leaver checks. Those are refused too. To repeat no data at all would lose the manual's loop, which ends with a sum.

**Cost.** Those jobs fail, as they did in `b901ad5f`. So does one whose newcomer harmlessly gives another input, such as a timer. Each kept call takes a checksum of its output, which was not timed.

**Still open.** A newcomer may mean another quantity by a call with the dead rank's place and arguments, and give an input that leaves the result as it was.
Nothing that the library is given tells them apart: `do_not_mix_two_sums_that_look_the_same` and `give_no_maximum_of_another_quantity`.
We first refused every maximum. That lost any job that agrees by one on when to finish.

**Test.** `jobs.RepeatedLastCalls.do_not_mix_two_turns_of_a_loop`, and the tests that follow it.
