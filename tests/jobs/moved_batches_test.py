"""A rank skips a world call in another communicator's batch, and then drops a batch of the world."""
import sys

from harness import SOURCE, JobTest, known_issue, main, unsanitized


@unsanitized
class AfterAMovedBatch(JobTest):
    def check(self, *dropped: str) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--",
                          sys.executable, SOURCE / "tests/jobs/python/skips_in_two_components.py", "row", *dropped)
        job.must_say("[0] the count is")
        self.assertIn("[0] the count is 3.", job.output())

    def test_a_count_is_right_if_no_dropped_batch_has_moved(self) -> None:
        self.check("wind", "heat")

    # journal/bugs/dropped-batch-keeps-a-skipped-number.md
    @known_issue(
        "wrong result",
        trigger="A rank skips a call on one communicator in another's batch. Its next on the first is a batch, "
                "which an exception drops.",
        effect="Its calls on other communicators in the next batch match those of the dropped one, or hang.",
        way_round="Make a barrier on the first communicator before its batch.")
    def test_a_count_does_not_match_a_sum_of_the_batch_before(self) -> None:
        self.check("wind", "salt", "heat")


if __name__ == "__main__":
    main()
