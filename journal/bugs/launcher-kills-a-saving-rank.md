# The launcher killed a restarted rank that was saving its state

**How it showed.** An independent tester had a rank restarted, and later evicted or isolated. While it saved its state, another rank finished. Two seconds later the launcher killed it,
in the middle of its file. If the restart had been a `restart` fault, the job then exited with 0.

**Cause.** Once any rank has finished, the launcher ends restarted nodes that are still waiting to get in. It took any restarted node that was no member for such a one.

**Fix.** A node is spared if one of its ranks has joined since its last start, as their notes or its count of successes show. The launcher's other kills are all for an order, a fault or a death.

**Test.** `jobs.Restarts.a_restarted_rank_may_save_its_state_after_an_eviction_while_the_others_finish`. Without the fix the job exits with 137. The tester's three cases now keep the whole file.

**Cost.** A restarted node that is evicted, and calls `rejoin()` as the job ends, waits for `start-timeout`, as one that was never restarted does.

**Checked.** An independent tester reran the three cases, and every file was whole. A node that was restarted too late to get in still did not hold the job up.
