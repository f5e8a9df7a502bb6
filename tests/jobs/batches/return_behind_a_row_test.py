"""A rank comes back into a loop of batches, each of which has a sum along the row."""
import sys

from harness import PATIENCE, SOURCE, JobTest, main, unsanitized


@unsanitized
class ARankThatReturnsToBatches(JobTest):
    def ends(self, when: str, seconds: float) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--restarts", 1, "--suspicion-timeout", "300s", "--",
                          sys.executable, SOURCE / "tests/jobs/python/returns_behind_its_row.py", when)
        job.must_say("[2] is back")
        self.assertEnds(job, seconds=seconds)

    def test_gets_in_step(self) -> None:
        self.ends("late", PATIENCE)

    # journal/bugs/newcomer-joins-a-batch-behind-its-row.md
    def test_gets_in_step_if_its_row_has_gone_on_to_the_next(self) -> None:
        self.ends("early", 15)


if __name__ == "__main__":
    main()
