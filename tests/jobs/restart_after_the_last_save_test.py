"""A rank dies after the last save, before it has written its result."""
import sys

from harness import SOURCE, JobTest, known_issue, main, unsanitized


@unsanitized
class ADeathAfterTheLastSave(JobTest):
    def check(self, *flags: str) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--checkpoints", "memory", *flags, "--",
                          sys.executable, SOURCE / "tests/jobs/python/dies_after_its_last_save.py")
        job.must_say("is killed")
        self.assertEnds(job)
        self.assertEqual((self.folder / "result-1").read_text(), "3")

    def test_is_made_good_by_a_spare(self) -> None:
        self.check("--spares", "column")

    # journal/bugs/leavers-wait-for-no-restart.md
    @known_issue(
        "lost job or node",
        trigger="In a job with `--restarts` and no spare, a rank dies after the last save and the last call.",
        effect="The others end before it is back. The job fails, and loses a checkpoint in memory.",
        way_round="Give the job a spare, or keep checkpoints on disk and run it again.")
    def test_is_made_good_by_a_restart(self) -> None:
        self.check("--restarts", "1")


if __name__ == "__main__":
    main()
