# One evicted rank that exited with 0 turned off all restarts

**How it showed.** An independent tester paused a rank until it was evicted. It exited with 0, as api.md allows, and the job went on. When another machine's ranks crashed later, running
the command there again said that there was no node to restart. `--restarts` and random faults were off from then on too.

**Cause.** A rank that leaves and exits with 0 was taken to have finished the job, even if it was no longer in it.

**Fix.** A rank that leaves after it has been told `evicted` or `isolated` leaves another note. Its launcher takes that for neither a death nor the job's end.

That brought a bug, which another tester found. With a short `isolation-timeout`, survivors that had saved their state and exited no longer ended the restarts. Nodes that nobody could admit then waited
for `start-timeout` again and again. The check for a stranded job, which was off for such timeouts, now ends one that has no voter left.

**Test.** `jobs.Restarts.an_evicted_rank_that_exits_with_0_does_not_turn_restarts_off`. Without the fix the restart never comes.
`nodes_that_nobody_is_left_to_admit_are_not_restarted_again` hangs without the second fix.

**Cost.** A new note in the launcher's folder.

**Checked.** An independent tester reran the case, and saw it pass with two ranks a node too. With the second fix, the job that had lingered ended in 6 s, and ranks that took longer to save were left to finish.
That fix had a cost, which the tester saw in 3 of 3 runs. With a short `isolation-timeout` and `--restarts`, a job whose isolated survivors call `rejoin()` was ended.
Before, all of its ranks timed out and were restarted, and it began afresh. It is again left alone if all of its nodes still run (`they_are_if_the_rest_rejoin`).

**Still open.** A third tester found that such a job also waits for `start-timeout` if its restarts are used up, as at `e07fd12`. To demand a restart left of every node was tried, and undone: a node that has just used its last one
can still begin afresh with the rest, so that ended jobs which would have gone on. `jobs.Restarts.but_not_if_their_restarts_are_used_up` is expected to fail.

Another independent tester saw five such jobs begin afresh and exit with 0, one with two ranks a node. The older test is as strict as it was. At `5b70bcd`, a job whose killed nodes had used their last restart
was left alone too, and so failed only after `start-timeout`, in 3 of 3 runs.

At `f9c675e`, a fourth tester saw that job end in 6 s. But with `--restarts 2` it was ended too, instead of beginning afresh, in 3 of 3 runs, and in 0 of 3 before. The killed nodes time out first and use
their last restart, some seconds before the survivors use one of theirs. `they_are_if_the_rest_rejoin` did not show it, since nobody times out there.

With that undone, at `4f6633c`, an independent tester saw the job that it had ended begin afresh and exit with 0, in 3 of 3 runs. The launcher's code is exactly as before the attempt.
The test that is now expected to fail still demands the same exit code, within 20 s, and failed because the job went on waiting.

**Since mended.** What counts is who times out first. Restarts are now counted once, when the last voter has gone. A node that was in its last life by then ends before the survivors can be restarted,
so the job is ended. One that uses its last restart later outlasts them, and the job begins afresh as before.
