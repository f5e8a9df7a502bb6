"""A rank has skipped a call on another communicator, in a batch that failed. What it does next must be in step."""
import re
import sys

from harness import SOURCE, JobTest, main, unsanitized, wait_until

CHECKPOINTS = "--checkpoints", "memory", "--restarts", "1"


@unsanitized
class AfterASkippedCall(JobTest):
    def gave(self, story: str, fault: str, call: str, *flags: str, rank: int = 0) -> str:
        folder = self.folder / f"{story}-{fault}"
        folder.mkdir()
        job = self.launch("--grid", "2x3", "--suspicion-timeout", "300s", *flags, "--", sys.executable,
                          SOURCE / "tests/jobs/python/two_components.py", story, fault, cwd=folder)
        line = re.compile(rf"\[{rank}] the {call} gave ([^:\n]+)[:\n]")
        wait_until(lambda: line.search(job.output()), f"the {call}")
        return line.findall(job.output())[0]

    def setUp(self) -> None:
        super().setUp()
        self.built("python")

    def test_a_sum_in_the_same_communicators_next_batch_is_right(self) -> None:
        self.assertEqual(self.gave("counts_in_the_ocean", "death", "count"), "3.0")

    def test_all_is_well_if_nothing_is_skipped(self) -> None:
        self.assertEqual(self.gave("counts_in_the_world", "none", "count"), "3.0")
        self.assertEqual(self.gave("goes_back", "none", "restore", *CHECKPOINTS), "a success")
        self.assertEqual(self.gave("counts_after_a_death", "none", "count", *CHECKPOINTS), "RestoreNeeded")

    # journal/bugs/skipped-call-matches-one-in-another-batch.md
    def test_a_sum_in_another_communicators_batch_is_right(self) -> None:
        self.assertEqual(self.gave("counts_in_the_world", "exception", "count"), "3.0")
        self.assertEqual(self.gave("counts_in_the_world", "death", "count"), "3.0")

    # journal/bugs/restore-takes-a-skipped-calls-number.md
    def test_a_restore_or_a_save_succeeds(self) -> None:
        self.assertEqual(self.gave("goes_back", "exception", "restore", *CHECKPOINTS), "a success")
        self.assertEqual(self.gave("saves", "exception", "save", *CHECKPOINTS), "a success")

    # journal/bugs/skipped-calls-refusal-hides-a-needed-restore.md
    def test_a_death_gives_restore_needed(self) -> None:
        self.assertEqual(self.gave("counts_after_a_death", "exception", "count", *CHECKPOINTS), "RestoreNeeded")

    # journal/bugs/skipped-call-blames-a-hidden-barrier.md
    def test_the_call_that_was_skipped_is_refused(self) -> None:
        self.assertEqual(self.gave("sums_late", "exception", "heat", rank=1), "Refused")


if __name__ == "__main__":
    main()
