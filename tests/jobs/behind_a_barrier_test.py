"""A rank dies while its row has a request open inside a batch of the world."""
import sys

from harness import SOURCE, JobTest, known_issue, main, unsanitized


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

    # journal/bugs/hidden-barrier-swallows-a-death.md
    @known_issue(
        "wrong result",
        trigger="After a failed batch, a row starts a request in the next. A member is over 1 s late, and then dies.",
        effect="The request succeeds without that rank, in place of giving `membership_changed`.",
        way_round="Use a blocking call, or keep its result only if the batch succeeds.")
    def test_tells_of_a_death_after_a_failed_batch(self) -> None:
        self.check("upset")


if __name__ == "__main__":
    main()
