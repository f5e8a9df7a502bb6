# Under `--restarts`, the launcher killed a rank that had left and was saving its results

**How it showed.** An independent tester's ranks all left the job, and one then failed with 3. The launcher killed the other rank of its node, whose results were never saved.
It restarted the node into a job that was over, killed it as a latecomer, and exited with 137.

**Cause.** The launcher could not tell a rank that had left from one that had never joined. And it reported its own kill of a latecomer, instead of the death that was not made good.

**Fix.** A rank leaves a note once it has finished leaving, and takes it back in `join()`. A restart does not kill
a rank that has such a note, and waits for it. A latecomer's failure is the death for which it was restarted.

**Tests.** `jobs.Restarts.a_failure_after_leaving_does_not_kill_a_rank_that_saves_its_results`, `jobs.Restarts.a_restart_waits_for_a_rank_that_has_left_until_it_joins_again`,
`jobs.Restarts.a_death_whose_restart_comes_too_late_gives_the_job_its_code`.

**A regression.** At first, a job whose ranks all failed after leaving no longer began afresh, as `launch.Strangers.CannotTakeANodesPortBeforeItListensOrWhileItRestarts` showed. It does again:
`jobs.Restarts.a_job_all_of_whose_ranks_fail_after_leaving_begins_afresh`.

**A changed test.** `launch.WholeJob.ANodeRestartedTooLateIsEndedAndCountsAsFailed` expected the launcher's own SIGKILL. It now expects the code and the story of the rank's death, which came first.

**Cost.** A failure after the job's end is restarted in vain, which takes a few seconds more. The ranks that were waited for are run again with it, unless another node's rank has finished by then. A rank that leaves and stays for long holds up its node's restart. If the temporary folder has no room for even an empty file, there is no note.

An independent tester saw the first case end with 3 and save its results, 3 times of 3, and found the changed test as strict as before, and right to expect the first failure.
But with the fix as first written, a rank that dropped its communicator in the middle of a job, and failed 2 s later, had left by then and was not restarted, though the others went on (6 of 6; it was before).
A job whose ranks all gave up that way after a death was ended with restarts unused, under one launcher too if the dead rank was slow to come back, and so was one with a death between two `join()`s.

**The cure of those.** The first fix took the note for the job's end, and restarted nothing after it. That idea is gone: a failure is restarted whether or not the rank has left. A rank that was waited for
does not count as finishing the job. If the restarted ranks fail before they get in, the failure after leaving is the one reported.
Tests, in `jobs.Restarts`: `a_rank_that_fails_after_leaving_is_restarted_for_the_next_job`, `ranks_that_all_fail_after_leaving_begin_afresh_on_several_machines`,
`so_does_a_job_with_one_such_rank_on_every_node`, `a_failure_after_leaving_keeps_its_code_if_the_restarts_find_no_job`.
The first test of all no longer asks that nothing is restarted, which was the mistake. It asks instead that only the failed rank is blamed.

Another independent tester ran 152 real jobs with failures after leaving, under one to four launchers. No rank that saved was killed, none hung, the launchers agreed, and the code was 0 exactly if every rank's last life ended with 0.
One job gave the code of a restarted rank whose `join()` timed out, though another rank had failed for good 6 s before. That was [explained and mended later](latecomer-is-blamed-first.md).
But with the cure as first written, a rank that had saved and exited with 0 was run again in vain, and so emptied a file that it opens at its start (6 of 6; 0 of 3 before the cure; `a1d7ac8` killed it before it saved).
The tester found the test's old assertion wrong by the documents at `a1d7ac8`, which promise a restart until a rank has finished. The new test still fails if the saver is killed, and asks more about the blame.
It is weaker in one way: neither it nor seven related tests fail if the node is restarted after another node's rank has finished.

[Both are mended since](restart-reruns-a-rank-that-has-finished.md): a rank that was waited for and exits with 0 does finish the job, and is not run again. That also replaced `so_does_a_job_with_one_such_rank_on_every_node`.
