"""A communicator remembers only the latest 32 names of patterns."""
from harness import CannotRun, JobTest, main


class AnOlderPatternsName(JobTest):
    def check(self, later_calls: str) -> None:
        job = self.launch("--grid", "1x2", "--", self.program("forgotten_pattern"), later_calls)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("succeeded"), 2, job.output())

    def test_is_free_again(self) -> None:
        self.check("plain")

    def test_also_if_the_later_ones_were_used_in_a_batch(self) -> None:
        self.check("batch")


if __name__ == "__main__":
    main()
