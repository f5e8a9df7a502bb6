"""A rank dies after the last save, before it has written its result."""
import sys

from harness import SOURCE, JobTest, main, unsanitized


@unsanitized
class ADeathAfterTheLastSave(JobTest):
    def check(self, *flags: str, finishes: bool = True) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--checkpoints", "memory", *flags, "--",
                          sys.executable, SOURCE / "tests/jobs/python/dies_after_its_last_save.py",
                          *["finish"] * finishes)
        job.must_say("is killed")
        self.assertEnds(job)
        self.assertEqual((self.folder / "result-1").read_text(), "3")

    def test_is_made_good_by_a_spare(self) -> None:
        self.check("--spares", "column")

    def test_is_made_good_by_a_spare_although_the_others_leave_without_finishing(self) -> None:
        self.check("--spares", "column", finishes=False)

    # journal/bugs/leavers-wait-for-no-restart.md
    def test_is_made_good_by_a_restart(self) -> None:
        self.check("--restarts", "1")


if __name__ == "__main__":
    main()
