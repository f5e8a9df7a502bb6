"""Opening communicators from several threads, and finding them again after a restart."""
import signal

from harness import CannotRun, JobTest, known_issue, main, unsanitized, wait_until


# journal/bugs/reopen-unwinding-with-a-call-open-closes-for-good.md
older_communicator_reopened = known_issue(
    "wrong result",
    trigger="Two communicators share a name, and a failing rank still calls or waits, as in a "
            "destructor or on another thread.",
    effect="After its restart, `reopen()` may give the older.",
    way_round="Give each its own name.")

# journal/bugs/handlers-return-makes-an-orphan.md
unwound_communicator_hangs_the_job = known_issue(
    "hang or refusal",
    trigger="A caught exception destroys a communicator that the others are calling on, while "
            "another thread waits for a later call.",
    effect="The job hangs.",
    way_round="Declare it outside the `try`.")

# journal/bugs/handlers-return-makes-an-orphan.md
unwound_communicator_counts_as_open = known_issue(
    "lost job or node",
    trigger="A rank comes back while the others have made no call since a caught exception "
            "destroyed a communicator.",
    effect="`reopen()` can give that one, or miss its children. The job may hang.",
    way_round="Give each its own name.")


class Communicators(JobTest):
    def test_of_two_threads_that_open_one_subgroup_one_is_refused(self):
        job = self.launch("--grid", "2x2", "--", self.program("finding_communicators"), "two_threads")
        output = self.assertEnds(job)
        self.assertEqual((output.count("got none"), output.count("got refused")), (2, 1), output)

    def test_a_child_is_reopened_from_the_world_once_its_parent_is_destroyed(self):
        job = self.launch("--grid", "2x2", "--restarts", 1, "--", self.program("finding_communicators"),
                          "closed_parent")
        self.assertIn("found", self.assertEnds(job))

    def test_subgroups_that_open_amid_random_faults_have_one_outcome(self):
        self.assertEnds(self.spawn(self.program("random_subgroups"), 0, 200))

    def test_so_do_those_that_each_rank_opens_in_an_order_of_its_own(self):
        self.assertEnds(self.spawn(self.program("random_subgroups"), 0, 100, "crossed"))

    def test_those_of_lost_ranks_are_found_again_amid_random_faults_unless_they_were_closed(self):
        self.assertEnds(self.spawn(self.program("random_reopenings"), 0, 200))

    def test_one_whose_members_all_restart_is_found_again(self):
        job = self.ranks([self.program("finding_communicators"), "all_members_restart"], "4x2").start()
        job.must_say(range(8), "ready")
        for rank in 0, 1:
            job[rank].signal(signal.SIGKILL)
        for rank in 0, 1:
            job[rank].exit_code()
        job.start([0, 1])
        wait_until(lambda: "found" in job[0].output() or "lost" in job[0].output(), "rank 0 to come back")
        self.assertIn("found", job[0].output())

    def kept_after_rejoins(self, scene):
        """How many more communicators the nodes hold after 40 rejoins than after 10."""
        job = self.spawn(self.program("never_reopened"), scene)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return int(job.output())

    def test_those_of_lost_ranks_do_not_pile_up_behind_later_namesakes(self):
        for scene in "alone", "at_once", "nested", "two_nodes":
            self.assertEqual(self.kept_after_rejoins(scene), 0, scene)

    # journal/bugs/lost-ranks-communicators-pile-up.md
    @known_issue(
        "memory",
        trigger="Communicators keep losing all their members, and each has a new name.",
        effect="Each is kept, at times with its closed parent, and slows every recovery.",
        way_round="Reopen and drop them, or use the same name and ranks again.")
    def test_nor_do_those_that_each_have_a_name_of_their_own(self):
        self.assertEqual(self.kept_after_rejoins("own_names"), 0)

    def test_none_is_forgotten_that_can_be_reopened_or_that_a_survivor_holds(self):
        for scene in "held", "other_ranks", "unclosed_parent":
            self.assertEnds(self.spawn(self.program("never_reopened"), scene))

    def test_one_without_a_parent_is_not_hidden_by_its_own_child(self):
        self.assertEnds(self.spawn(self.program("never_reopened"), "own_namesake"))

    def test_reopen_passes_over_a_namesake_that_the_others_have_destroyed(self):
        for scene in "direct", "orphan":
            (self.folder / scene).mkdir()
            job = self.launch("--grid", "2x2", "--", "env", "-C", scene, self.program("destroyed_namesake"), scene)
            with self.subTest(scene):
                self.assertIn("it has 5 successes", self.assertEnds(job))

    def after_unwinding(self, scene):
        (self.folder / scene).mkdir()
        job = self.launch("--grid", "3x3", "--", "env", "-C", scene, self.program("unwound_namesake"), scene)
        return self.assertEnds(job)

    def test_reopen_gives_the_latest_although_its_lost_members_had_unwound_it(self):
        for scene, size, ranks in ("alone", 1, 1), ("in_turn", 2, 2), ("orphan", 9, 1):
            with self.subTest(scene):
                output = self.after_unwinding(scene)
                self.assertEqual(output.count(f"size {size}"), ranks, output)

    # journal/bugs/reopen-passes-over-what-was-unwound.md
    @known_issue(
        "wrong result",
        trigger="Two communicators share a name, and a failing member destroys the later one just "
                "as a rank comes back.",
        effect="`reopen()` gives the older.",
        way_round="Give each its own name.")
    def test_it_does_so_while_a_member_that_has_unwound_it_is_yet_to_die(self):
        self.assertIn("size 2", self.after_unwinding("still_failing"))

    def test_it_does_so_if_an_exception_is_what_that_member_fails_by(self):
        self.assertIn("size 2", self.after_unwinding("still_throwing"))

    def test_a_rank_that_fails_with_a_call_open_closes_nothing(self):
        for scene in "throws_with_a_call", "returns_with_a_call":
            with self.subTest(scene):
                self.assertIn("size 1", self.after_unwinding(scene))

    @unsanitized  # ThreadSanitizer starts no thread after a fork.
    def test_nor_does_an_exception_where_closing_is_otherwise_not_put_off(self):
        job = self.ranks([self.program("unwound_namesake"), "throws_in_a_fork"], "3x3").start()
        self.assertIn("size 1", self.assertEnds(job[8]))

    @older_communicator_reopened
    def test_nor_does_one_whose_destructors_make_a_call(self):
        self.assertIn("size 1", self.after_unwinding("calls_as_it_unwinds"))

    def test_one_that_goes_on_to_wait_for_that_call_does_close_it(self):
        for scene in "catches_and_waits", "destroys_and_waits":
            with self.subTest(scene):
                self.assertIn("mismatch", self.after_unwinding(scene))

    @unwound_communicator_hangs_the_job
    def test_so_does_one_whose_other_thread_is_waiting_already(self):
        job = self.launch("--grid", "3x3", "--", self.program("unwound_namesake"), "catches_beside_a_wait")
        job.must_say("[8] caught")
        self.assertIn("mismatch", self.assertEnds(job, seconds=5))

    @unwound_communicator_hangs_the_job
    def test_so_does_one_that_destroys_it_plainly_after_a_catch_beside_such_a_thread(self):
        job = self.launch("--grid", "3x3", "--", self.program("unwound_namesake"), "closes_after_a_catch_beside_a_wait")
        job.must_say("[8] caught")
        self.assertIn("mismatch", self.assertEnds(job, seconds=5))

    def test_a_rank_that_fails_while_its_other_thread_waits_closes_nothing(self):
        self.assertIn("size 1", self.after_unwinding("fails_beside_a_wait"))

    @older_communicator_reopened
    def test_nor_does_one_that_fails_without_an_exception_beside_that_thread(self):
        self.assertIn("size 1", self.after_a_catch("returns_beside_a_wait"))

    @older_communicator_reopened
    def test_nor_does_one_whose_other_thread_polls(self):
        self.assertIn("size 1", self.after_a_catch("fails_beside_a_poll"))

    @older_communicator_reopened
    def test_nor_does_one_whose_other_thread_makes_a_call(self):
        self.assertIn("size 1", self.after_a_catch("fails_beside_a_call"))

    def test_a_handlers_return_does_not_make_an_orphan_of_what_the_exception_unwound(self):
        self.assertIn("size 9", self.after_unwinding("two_steps"))

    def after_a_catch(self, scene):
        try:
            return self.after_unwinding(scene)
        except AssertionError as failure:
            raise CannotRun(failure)

    @unwound_communicator_counts_as_open
    def test_reopen_passes_over_a_namesake_that_all_have_unwound_and_survived(self):
        self.assertIn("size 9", self.after_a_catch("caught_namesake"))

    @unwound_communicator_counts_as_open
    def test_it_passes_over_one_that_all_have_closed_after_such_an_exception(self):
        self.assertIn("size 9", self.after_a_catch("closed_after_a_catch"))

    @unwound_communicator_counts_as_open
    def test_it_finds_the_child_of_such_a_parent(self):
        self.assertIn("size 9", self.after_a_catch("caught_parent"))

    def test_one_that_a_failing_rank_destroyed_is_not_passed_over_once_it_has_been_reopened(self):
        output = self.after_unwinding("outlived")
        self.assertEqual(output.count("size 3"), 3, output)

    def test_nor_does_the_world_stand_in_for_it(self):
        self.assertIn("size 9", self.after_unwinding("used_again"))

    def test_a_rank_that_came_back_has_the_same_failure_each_time_that_it_asks_for_its_old_subgroup(self):
        output = self.assertEnds(self.launch("--grid", "2x2", "--", self.program("finding_communicators"), "ask_twice"))
        self.assertEqual(output.count("membership_changed came 1"), 2, output)

    def test_those_that_lost_ranks_had_unwound_do_not_pile_up(self):
        self.assertRegex(self.after_unwinding("pile"), r"kept [1-4]\b")

    def test_the_world_gives_the_later_of_two_whose_parents_were_closed_at_different_times(self):
        self.assertEnds(self.spawn(self.program("never_reopened"), "latest"))

    def test_reopen_gives_a_namesake_that_was_split_while_all_the_older_ones_members_were_away(self):
        for calls in "012345":
            (self.folder / calls).mkdir()
            job = self.launch("--grid", "2x2", "--restarts", 1, "--", "env", "-C", calls, self.program("split_while_away"), calls)
            with self.subTest(calls):
                self.assertIn("it reopened 4 ranks", self.assertEnds(job))

    def outcome_of(self, *arguments):
        job = self.spawn(self.program("cannot_tell"), *arguments)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return job.output().strip()

    @unsanitized  # ThreadSanitizer has a thread of its own.
    def test_members_that_give_a_subgroup_other_names_need_no_deadline_to_hear_of_it(self):
        for grid in (("1x2",), ("1x1", "--ranks-per-node", 2)):
            job = self.launch("--grid", *grid, "--", self.program("finding_communicators"), "other_names")
            self.assertEqual(self.assertEnds(job).count("got mismatch"), 2, job.output())

    def start_beside_threads(self):
        job = self.launch("--grid", "1x2", "--", self.program("finding_communicators"), "other_names_beside_a_thread")
        job.must_say("ready")
        return job

    def test_they_wait_for_as_long_as_other_threads_may_make_the_missing_calls(self):
        job = self.start_beside_threads()
        self.assertFalse(job.says("got", 6), job.output())
        (self.folder / "go").touch()
        self.assertEqual(self.assertEnds(job).count("got none"), 4, job.output())

    # journal/bugs/subgroup-hung.md
    @known_issue(
        "hang or refusal",
        trigger="Members give `subgroup()` different names or ranks, and one has another thread "
                "or an open custom operation.",
        effect="They wait for each other for ever.",
        way_round="Set a deadline on the parent.")
    def test_they_hear_of_it_beside_threads_that_never_will(self):
        self.assertTrue(self.start_beside_threads().says("got mismatch", 10), "the ranks still wait for each other")

    # journal/decisions/repeated-failures.md
    @known_issue(
        "delay",
        trigger="One communicator's calls fail again and again.",
        effect="The others slow down, by 7 to 21% as measured.",
        way_round="Stop repeating the call.")
    def test_ones_repeated_failures_do_not_slow_another(self):
        job = self.spawn(self.program("bystander"))
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertLess(float(job.output().split()[-1]), 1.01)

    # journal/bugs/a-late-rank-goes-unnamed.md
    @known_issue(
        "wrong report",
        trigger="A late rank calls before the recovery reaches it, and four surveys in a row each "
                "take over a quarter of the deadline.",
        effect="`deadline_missed` names nobody.",
        way_round="Set a longer deadline.")
    def test_a_late_rank_is_named_though_every_survey_is_slow(self):
        if self.outcome_of(1) != "deadline_missed 5":
            raise CannotRun("the rank was not named even over quick links")
        self.assertEqual(self.outcome_of(20), "deadline_missed 5")


if __name__ == "__main__":
    main()
