"""Opening communicators from several threads, and finding them again after a restart."""
import signal

from harness import CannotRun, JobTest, known_issue, main, symptom, unsanitized, wait_until


class Communicators(JobTest):
    def test_of_two_threads_that_open_one_subgroup_one_is_refused(self):
        job = self.launch("--grid", "2x2", "--", self.program("finding_communicators"), "two_threads")
        output = self.assertEnds(job)
        self.assertEqual((output.count("got none"), output.count("got refused")), (2, 1), output)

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
        effect="Each is kept, and slows every recovery.",
        way_round="Reopen and drop them, or use the same name again.")
    def test_nor_do_those_that_each_have_a_name_of_their_own(self):
        with symptom(r"^\d\d? != 0"):
            self.assertEqual(self.kept_after_rejoins("own_names"), 0)

    def test_a_rank_that_came_back_has_the_same_failure_each_time_that_it_asks_for_its_old_subgroup(self):
        output = self.assertEnds(self.launch("--grid", "2x2", "--", self.program("finding_communicators"), "ask_twice"))
        self.assertEqual(output.count("membership_changed came 1"), 2, output)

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
        with symptom("the ranks still wait for each other"):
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
        with symptom(r"^1\.\d+ not less than"):
            self.assertLess(float(job.output().split()[-1]), 1.01)

    # journal/bugs/a-late-rank-goes-unnamed.md
    def test_a_late_rank_is_named_though_every_survey_is_slow(self):
        if self.outcome_of(1) != "deadline_missed 5":
            raise CannotRun("the rank was not named even over quick links")
        self.assertEqual(self.outcome_of(20), "deadline_missed 5")

    @known_issue(
        "wrong report",
        trigger="A late rank calls before the recovery reaches it, and every round trip to its node's "
                "neighbours takes over half of the deadline.",
        effect="`deadline_missed` can name nobody, since nodes share no clock.",
        way_round="Set a longer deadline.")
    def test_a_late_rank_is_named_though_its_own_link_is_slower_than_the_deadline(self) -> None:
        with symptom("^'deadline_missed' != "):
            self.assertEqual(self.outcome_of(40), "deadline_missed 5")


if __name__ == "__main__":
    main()
