"""Programs that split only if reopen() gives nothing must end as they do without a death."""
import re
import sys

from harness import SOURCE, JobTest, main, unsanitized


# journal/bugs/some-later-splits-outlast-a-restore.md
@unsanitized
class SplitsAcrossARestore(JobTest):
    def totals(self, story: str, step_of_death: int) -> dict[str, str]:
        self.built("python")
        job = self.launch("--grid", "2x3", "--spares", "column", "--ranks-per-node", 2, "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/regroups.py", story, step_of_death)
        job.exit_code()
        return dict(re.findall(r"rank (\d) has (\d+)\.", job.output()))

    def check(self, story: str) -> None:
        self.assertEqual(self.totals(story, 3), self.totals(story, -1))

    def test_work_without_a_death(self) -> None:
        for story in "under_a_new_parent", "with_idle_ranks", "only_the_victims", "discards_two":
            self.assertEqual(len(self.totals(story, -1)), 8, story)

    def test_go_back_under_a_new_parent(self) -> None:
        self.check("under_a_new_parent")

    def test_go_back_for_ranks_that_had_no_part(self) -> None:
        self.check("with_idle_ranks")

    def test_go_back_if_only_the_dead_ranks_had_changed(self) -> None:
        self.check("only_the_victims")

    # journal/bugs/two-discarded-parts-lose-the-job.md
    def test_outlive_a_death_with_two_parts_discarded(self) -> None:
        self.check("discards_two")

    def test_outlive_a_death_with_a_rank_left_out_of_the_second(self) -> None:
        calm = self.totals("idles_in_the_second", -1)
        self.assertEqual(len(calm), 8)
        self.assertEqual(self.totals("idles_in_the_second", 3), calm)

    # journal/bugs/later-split-of-a-parent-that-died-whole.md
    def test_go_back_if_the_whole_parent_has_died(self) -> None:
        totals = self.totals("within_one_node", 3)
        self.assertEqual(len(totals), 8, totals)
        self.assertEqual(totals["0"], str(2 * 11 + 2 * 1))


if __name__ == "__main__":
    main()
