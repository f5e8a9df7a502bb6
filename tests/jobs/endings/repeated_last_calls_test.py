"""A rank dies after the job's last call, which no rank repeats for its newcomer unless all go back."""
import re
import sys

from harness import SOURCE, CannotRun, JobTest, Process, main, unsanitized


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

    # journal/bugs/repeated-last-call-gives-another-result.md
    def test_do_not_mix_two_turns_of_a_loop(self) -> None:
        self.check_sums(victim=0)

    def test_do_not_broadcast_to_nobody(self) -> None:
        self.check_stamps(victim=0)

    def check_totals(self, ending: str, **totals: str) -> None:
        output = self.finished(0, ending).output()
        self.assertEqual(set(re.findall(r"the (heat|salt) is (\d+)", output)), set(totals.items()), output)

    def test_do_not_mix_two_turns_to_which_the_newcomer_gives_the_same(self) -> None:
        self.check_totals("sums_beside_land", heat="3000", salt="3")

    def test_give_no_maximum_of_another_quantity(self) -> None:
        self.check_totals("finds_a_maximum", heat="1000")

    def test_do_not_mix_two_sums_that_look_the_same(self) -> None:
        self.check_totals("sums_one_beside_land", heat="3000")

    def test_are_made_again_by_all_if_the_program_finishes(self) -> None:
        output = self.assertEnds(self.finished(0, "reports", "finish"))
        self.assertEqual(output.count("[0] has 1000 and [1. 1. 1. 1.]"), 2, output)

    def test_fail_the_job_if_the_program_does_not_finish(self) -> None:
        job = self.finished(0, "reports")
        self.assertNotEqual(job.exit_code(), 0)
        self.assertEqual(job.output().count("[0] has 1000"), 1, job.output())

    def test_serve_a_program_that_leaves_with_its_rows_in_hand(self) -> None:
        self.assertEnds(self.finished(0, "has_rows", "leave"))

    # journal/bugs/leavers-let-their-splits-lapse.md
    def test_serve_a_program_that_just_ends_with_its_rows(self) -> None:
        self.assertEnds(self.finished(0, "has_rows"))


if __name__ == "__main__":
    main()
