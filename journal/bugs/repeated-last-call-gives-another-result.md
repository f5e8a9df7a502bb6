# A repeated last call gives another result

**Found by** an independent check of the changes to the client.

**How it showed.** A closing loop summed the heat and then the salt, but after a restore only the salt. A rank died after it. The newcomer got 3001 for 4: its salt, and the heat of the others.
In another program the newcomer was the root of a last broadcast of the time. That succeeded, though no other rank ever had its value. Both jobs ended with 0. In `b901ad5f` they failed with `mismatch`.

**Cause.** `serve_newcomers()` finds a kept call by its place and signature, which all turns of a loop share. Nothing checks that the call gives what it gave the first time.

**Not fixed.** The ranks that are leaving could compare a checksum of each output, before the call returns on the newcomer.

**Test.** `jobs.RepeatedLastCalls.do_not_mix_two_turns_of_a_loop` and `do_not_broadcast_to_nobody`.
