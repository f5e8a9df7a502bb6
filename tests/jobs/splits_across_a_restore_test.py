"""Programs that split only if reopen() gives nothing must end as they do without a death."""
import re
import sys

from harness import SOURCE, JobTest, known_issue, main, unsanitized

# journal/bugs/some-later-splits-outlast-a-restore.md
later_split_stands = known_issue(
    "wrong result",
    trigger="A name is split anew between a save and a death. Its parent was destroyed and made anew too, "
            "or only ranks that had no part, or that then die, change teams.",
    effect="`reopen()` gives the later split, so the job ends with other bits.",
    way_round="Split again after every restore, with no `reopen()`.")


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

    @later_split_stands
    def test_go_back_under_a_new_parent(self) -> None:
        self.check("under_a_new_parent")

    @later_split_stands
    def test_go_back_for_ranks_that_had_no_part(self) -> None:
        self.check("with_idle_ranks")

    @later_split_stands
    def test_go_back_if_only_the_dead_ranks_had_changed(self) -> None:
        self.check("only_the_victims")

    # journal/bugs/two-discarded-parts-lose-the-job.md
    @known_issue(
        "lost job or node",
        trigger="A rank discarded two parts before a save. After a restore, all reopen both before they split either.",
        effect="That rank makes the second split alone, and all get `mismatch`.",
        way_round="Split each right after its own `reopen()`.")
    def test_outlive_a_death_with_two_parts_discarded(self) -> None:
        self.check("discards_two")


if __name__ == "__main__":
    main()
