"""A rank dies while its row has a request open inside a batch of the world."""
import sys

from harness import SOURCE, JobTest, main, unsanitized


@unsanitized
class ARowsRequestInABatch(JobTest):
    def check(self, batch_before: str) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--",
                          sys.executable, SOURCE / "tests/jobs/python/starts_behind_a_barrier.py", batch_before)
        job.must_say("[0] the sum gave")
        self.assertIn("[0] the sum gave MembershipChanged.", job.output())

    def test_tells_of_a_death(self) -> None:
        self.check("calm")

    def test_tells_of_a_death_after_a_failed_batch(self) -> None:
        self.check("upset")


if __name__ == "__main__":
    main()
