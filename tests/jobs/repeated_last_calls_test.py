"""A rank dies after the job's last call, and the ranks that are leaving serve its newcomer."""
import re
import sys

from harness import SOURCE, CannotRun, JobTest, Process, known_issue, main, unsanitized

# journal/bugs/repeated-last-call-gives-another-result.md
looks_the_same = known_issue(
    "wrong result",
    trigger="A rank dies after the last `allreduce`. After a restore, that very line reduces another quantity, "
            "of which the newcomer has the very bytes that the dead rank had of the first.",
    effect="It gets the result that the dead rank got, which is of the old quantity.",
    way_round="Let only the saved state decide what is reduced after the last save, or give each its own line.")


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

    @looks_the_same
    def test_do_not_mix_two_sums_that_look_the_same(self) -> None:
        self.check_totals("sums_one_beside_land", heat="3000")

    def test_serve_a_newcomer_that_gives_what_the_dead_rank_gave(self) -> None:
        output = self.assertEnds(self.finished(0, "reports"))
        self.assertEqual(output.count("[0] has 1000 and [1. 1. 1. 1.]"), 2, output)

    def test_serve_a_program_that_leaves_with_its_rows_in_hand(self) -> None:
        self.assertEnds(self.finished(0, "has_rows", "leave"))

    # journal/bugs/leavers-let-their-splits-lapse.md
    def test_serve_a_program_that_just_ends_with_its_rows(self) -> None:
        self.assertEnds(self.finished(0, "has_rows"))


if __name__ == "__main__":
    main()
