"""A rank dies after the job's last call, and the ranks that are leaving serve its newcomer."""
import re
import sys

from harness import SOURCE, CannotRun, JobTest, Process, known_issue, main, unsanitized

# journal/bugs/repeated-last-call-gives-another-result.md
another_result = known_issue(
    "wrong result",
    trigger="A rank dies after the last call. Its newcomer skips a turn of a closing loop, or has another input.",
    effect="Its call succeeds with the others' old inputs, or with a value that they never get.",
    way_round="Let only the saved state decide the calls after the last save, and their inputs.")


@unsanitized
class RepeatedLastCalls(JobTest):
    def finished(self, victim: int, *ending: str) -> Process:
        self.built("python")
        job = self.launch("--grid", "2x3", "--spares", 2, "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/dies_with_its_results.py", victim, *ending)
        if job.exit_code() is None or len(list(self.folder.glob("through-*"))) != 4:
            raise CannotRun(job.output())
        return job

    def check_sums(self, victim: int) -> None:
        output = self.finished(victim, "sums_what_is_due").output()
        self.assertEqual(set(re.findall(r"the salt is (\d+)", output)), {"4"}, output)

    def check_stamps(self, victim: int) -> None:
        output = self.finished(victim, "names_its_files").output()
        self.assertEqual(len({stamp.read_text() for stamp in self.folder.glob("stamp-*")}), 1, output)

    def test_are_right_without_a_death(self) -> None:
        self.check_sums(victim=-1)
        self.check_stamps(victim=-1)

    @another_result
    def test_do_not_mix_two_turns_of_a_loop(self) -> None:
        self.check_sums(victim=0)

    @another_result
    def test_do_not_broadcast_to_nobody(self) -> None:
        self.check_stamps(victim=0)

    def test_serve_a_program_that_leaves_with_its_rows_in_hand(self) -> None:
        self.assertEnds(self.finished(0, "has_rows", "leave"))

    # journal/bugs/leavers-let-their-splits-lapse.md
    def test_serve_a_program_that_just_ends_with_its_rows(self) -> None:
        self.assertEnds(self.finished(0, "has_rows"))


if __name__ == "__main__":
    main()
