# Under `--restarts`, a rank that had saved its results and exited with 0 was run again

**How it showed.** An independent tester's ranks all left the job, and one then failed with 3. The other rank of its node saved its results and exited with 0. The launcher restarted the node.
That rank opened its output at its start, which emptied it, found no job and was killed (6 of 6). The job's code was 3, but the results were lost.

**Cause.** A regression of [the fix that waits for such a rank](restart-kills-a-rank-that-has-left.md). It made an exception to "until any rank has finished": a rank that a restart had waited for did not count.

**Fix.** The exception is gone, from the code and from the documents. A rank that has left and exits with 0 has finished, and a restart that still waits is then given up, whichever of the node's ranks ends last.
The failure for which it was due becomes the job's. The tester's script now keeps the file, 3 times of 3.

**Tests**, in `jobs.Restarts`. `a_rank_that_was_waited_for_and_exits_with_0_is_not_run_again` and `but_not_one_in_which_they_finish` fail without the fix.
`a_restart_that_waits_is_given_up_once_another_nodes_rank_has_finished` is the one that the tester missed. It fails if the node is started without a look at whether any rank has finished.

**A changed test.** `so_does_a_job_with_one_such_rank_on_every_node` demanded the exception: that savers which exit with 0 be run again. Its job is now that of `but_not_one_in_which_they_finish`, which demands the opposite.
Its assertions are kept in `so_does_a_job_whose_ranks_that_were_waited_for_all_fail_too`, where the savers exit with 4.

**Cost.** A job in which some ranks fail after leaving and the others exit with 0 no longer begins afresh. It ends with the failure's code, as it always did if the others exited first.

**An independent check.** The first case kept its file (3 of 3). In 160 real jobs with random endings, under one to four launchers, no rank that had saved and exited with 0 was run again, no saver was killed, and nothing was restarted after a finish.
In 159 the launchers agreed, and the code was 0 exactly if the last life of every rank ended with 0. The other had lost half of its nodes, and waited for the command to be run again, as documented.
The tester found the old test wrong: the saved promise restarts "until any rank has finished", and that test demanded a restart after ranks had left and exited with 0. Its replacement is as strict, with the same grid, timing and assertions.
Each of four planted mistakes failed at least one of the four tests: killing the savers, restarting after a finish, the old exception, and never restarting after a wait.
