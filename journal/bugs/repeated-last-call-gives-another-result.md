# A repeated last call gives another result

**Found by** an independent check of the changes to the client.

**How it showed.** A closing loop summed the heat and then the salt, but after a restore only the salt. A rank died after it. The newcomer got 3001 for 4: its salt, and the heat of the others.
In another program the newcomer was the root of a last broadcast of the time. That succeeded, though no other rank ever had its value. Both jobs ended with 0. In `b901ad5f` they failed with `mismatch`.

**Cause.** `serve_newcomers()` finds a kept call by its place and signature, which all turns of a loop share. Nothing checks that the call gives what it gave the first time.

**Fix.** A call with data is rehearsed on copies. A leaver goes on to the real call only if every newcomer gives the bytes that its dead rank gave, from the same place.
Each kept call bears a digest of its rank, place and input. The commit's first two waves spread the exclusive or of all, so it outlives the rank, and the rehearsal must give the same.
That alone misses a newcomer that gives zero in each turn, so a key that two calls may have had is refused. So is a gather or a broadcast to the newcomer.

| tried or weighed | verdict |
| --- | --- |
| Refuse every maximum | Built first. It lost any job that agrees by one on when to finish. |
| Compare each leaver's output with its first | Built next. A maximum, or a sum that rounds, hides another input: the newcomer got the heat's 1000 for the salt's 1. |
| Carry the digest in `prepared` and `committed`, which have room | A call that a recovery commits would have none, and its job would be lost. |
| Repeat only calls that the program has named | It is sound, but loses the job of every program that ends with a plain sum, as the manual's do. |

**Cost.** Those jobs fail, as they did in `b901ad5f`. So does one whose newcomer harmlessly gives another input, such as a timer. Up to eight calls after each save take a checksum of their input,
and send one more packet with no payload beside each `called` and `matched`. That was not timed. The commit does not depend on the digest, so its model is unchanged.

**Still open.** A newcomer may mean another quantity by a call with the dead rank's place, arguments and bytes: `do_not_mix_two_sums_that_look_the_same`, in which both give 0. It gets what the dead rank got.
Let that program reduce the heat after a restore too, and it is right. Yet every process gives the library the same calls and bytes as before. So a library must serve both or neither.
Nor does the wrong one have a result to keep: its choice is not in its state, so after a death just before that sum all ranks reduce the salt.

**Test.** `engine.LastCalls.AreRepeatedOnlyForTheVeryInputThatTheDeadRankGave`, and `jobs.RepeatedLastCalls.*`, above all `give_no_maximum_of_another_quantity`.
