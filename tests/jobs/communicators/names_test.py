"""A communicator's name is a path, and means the latest split, whatever ranks do with their handles."""
from harness import JobTest, main, unsanitized


class Names(JobTest):
    def play(self, program: str, scene: str, *flags: object) -> str:
        (self.folder / scene).mkdir()
        return self.assertEnds(self.launch(*flags, "--", "env", "-C", scene, self.program(program), scene))

    def after_unwinding(self, scene: str) -> str:
        return self.play("unwound_namesake", scene, "--grid", "3x3")

    def check_size(self, size: int, *scenes: str, ranks: int = 1) -> None:
        for scene in scenes:
            with self.subTest(scene):
                output = self.after_unwinding(scene)
                self.assertEqual(output.count(f"size {size}"), ranks, output)

    def simulate(self, *scenes: str) -> None:
        for scene in scenes:
            self.assertEnds(self.spawn(self.program("never_reopened"), scene))

    def test_reopen_agrees_with_a_model_amid_random_faults_from_seed_0(self) -> None:
        self.assertEnds(self.spawn(self.program("random_names"), 0, 20))

    def test_reopen_agrees_with_a_model_amid_random_faults_from_seed_20(self) -> None:
        self.assertEnds(self.spawn(self.program("random_names"), 20, 20))

    def test_reopen_agrees_with_a_model_amid_random_faults_from_seed_40(self) -> None:
        self.assertEnds(self.spawn(self.program("random_names"), 40, 20))

    def test_reopen_agrees_with_a_model_amid_random_faults_from_seed_60(self) -> None:
        self.assertEnds(self.spawn(self.program("random_names"), 60, 20))

    def test_reopen_agrees_with_a_model_amid_random_faults_from_seed_80(self) -> None:
        self.assertEnds(self.spawn(self.program("random_names"), 80, 20))

    def test_a_child_is_reopened_by_its_path_once_its_parent_is_destroyed(self) -> None:
        self.assertIn("found", self.play("finding_communicators", "closed_parent", "--grid", "2x2", "--restarts", 1))

    def test_a_child_is_reopened_by_its_path_once_a_caught_exception_has_destroyed_its_parent(self) -> None:
        output = self.after_unwinding("caught_parent")
        self.assertEqual((output.count("size 9"), output.count("got none")), (1, 9), output)

    def test_children_of_different_parents_do_not_take_each_others_names(self) -> None:
        self.check_size(9, "orphan", "used_again")
        self.assertRegex(self.after_unwinding("two_steps"), r"(?s)size 9.*size 1")
        self.assertIn("it has 5 successes", self.play("destroyed_namesake", "by_path", "--grid", "2x2"))
        self.simulate("unclosed_parent", "own_namesake")

    def test_a_rank_that_reopens_late_gets_the_latest_split_or_nothing(self) -> None:
        self.simulate("latest", "held", "other_ranks")

    def test_a_split_takes_the_name_although_all_members_of_the_older_one_are_away(self) -> None:
        for calls in "012345":
            self.assertIn("it reopened 4 ranks", self.play("split_while_away", calls, "--grid", "2x2", "--restarts", 1))

    def test_the_latest_keeps_its_name_although_all_have_destroyed_it(self) -> None:
        self.assertIn("it has 1 successes", self.play("destroyed_namesake", "direct", "--grid", "2x2"))

    def test_calls_on_an_older_namesake_fail_and_do_not_hang_once_a_member_has_come_back(self) -> None:
        for scene in "caught_namesake", "closed_after_a_catch":
            output = self.after_unwinding(scene)
            self.assertEqual((output.count("size 5"), output.count("got mismatch")), (1, 9), output)
            self.assertIn("calls on world/part fail, since rank 8 has come back and cannot reopen it", output)

    def test_the_latest_keeps_its_name_although_its_lost_members_had_destroyed_it(self) -> None:
        self.check_size(1, "alone")
        self.check_size(2, "in_turn", ranks=2)

    def test_the_latest_keeps_its_name_while_a_failing_member_is_yet_to_die(self) -> None:
        self.check_size(2, "still_failing", "still_throwing")
        self.check_size(3, "outlived", ranks=3)

    def test_a_rank_that_fails_with_a_call_open_changes_no_name(self) -> None:
        self.check_size(1, "throws_with_a_call", "returns_with_a_call")

    @unsanitized  # ThreadSanitizer starts no thread after a fork.
    def test_a_forked_rank_that_fails_changes_no_name(self) -> None:
        job = self.ranks([self.program("unwound_namesake"), "throws_in_a_fork"], "3x3").start()
        self.assertIn("size 1", self.assertEnds(job[8]))

    def test_a_failing_rank_whose_destructors_make_a_call_changes_no_name(self) -> None:
        self.check_size(1, "calls_as_it_unwinds")

    def test_a_failing_rank_whose_other_thread_waits_polls_or_calls_changes_no_name(self) -> None:
        self.check_size(1, "fails_beside_a_wait", "returns_beside_a_wait", "fails_beside_a_poll", "fails_beside_a_call")

    def test_peers_get_mismatch_when_a_rank_destroys_a_communicator_and_then_waits(self) -> None:
        for scene in "catches_and_waits", "destroys_and_waits":
            self.assertIn("mismatch", self.after_unwinding(scene))

    def test_peers_get_mismatch_when_a_rank_destroys_a_communicator_during_a_wait(self) -> None:
        for scene in "catches_beside_a_wait", "closes_after_a_catch_beside_a_wait":
            job = self.launch("--grid", "3x3", "--", self.program("unwound_namesake"), scene)
            job.must_say("[8] caught")
            self.assertIn("mismatch", self.assertEnds(job, seconds=5))

    def test_the_log_says_what_to_write_where_names_would_not_outlive_a_restart(self) -> None:
        output = self.assertEnds(self.launch("--grid", "2x2", "--", self.program("misuses_names")))
        hints = "world/part is still in use", "cannot reopen world/rows", 'try "part/child"'
        self.assertEqual([output.count(hint) for hint in hints], [1, 4, 1], output)

    def test_communicators_that_lost_ranks_had_destroyed_do_not_pile_up(self) -> None:
        self.assertIn("kept 2\n", self.after_unwinding("pile"))


if __name__ == "__main__":
    main()
