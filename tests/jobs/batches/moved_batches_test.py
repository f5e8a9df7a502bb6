"""A rank skips a world call in another communicator's batch, and then drops a batch of the world."""
import sys

from harness import SOURCE, JobTest, main, unsanitized


@unsanitized
class AfterAMovedBatch(JobTest):
    def check(self, *dropped: str, line: str = "row", count: int = 3) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--",
                          sys.executable, SOURCE / "tests/jobs/python/skips_in_two_components.py", line, *dropped)
        job.must_say("[0] the count is")
        self.assertIn(f"[0] the count is {count}.", job.output())

    def test_a_count_is_right_if_no_dropped_batch_has_moved(self) -> None:
        self.check("wind", "heat")

    def test_a_count_does_not_match_a_sum_of_the_batch_before(self) -> None:
        self.check("wind", "salt", "heat")

    def test_a_count_on_another_communicator_does_not_hang(self) -> None:
        self.check("salt", "heat", line="column", count=2)


if __name__ == "__main__":
    main()
