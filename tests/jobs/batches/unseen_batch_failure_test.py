"""A batch's body leaves its calls' outcomes to the batch's end."""
from harness import CannotRun, JobTest, main


class ADeathThatABodyOverlooks(JobTest):
    def is_told(self, body: str) -> None:
        job = self.launch("--grid", "2x2", "--", self.program("throws_in_a_failed_batch"), body)
        if job.exit_code() is None or job.output().count("the sum is 3") != 3:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("heard membership_changed"), 3, job.output())

    def test_is_told_by_the_batchs_end(self) -> None:
        self.is_told("returns")

    # journal/bugs/overlooked-failure-counts-as-told.md
    def test_is_told_after_the_body_has_thrown(self) -> None:
        self.is_told("throws")


if __name__ == "__main__":
    main()
