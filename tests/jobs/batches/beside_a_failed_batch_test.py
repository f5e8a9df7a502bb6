"""What becomes of the other communicators that a batch has used, once a death has failed it."""
import sys

from harness import PATIENCE, SOURCE, JobTest, Process, main, unsanitized, wait_until, within


@unsanitized
class BesideAFailedBatch(JobTest):
    def play(self, story: str, victim: int) -> Process:
        self.built("python")
        job = self.launch("--grid", "2x3", "--",
                          sys.executable, SOURCE / "tests/jobs/python/after_a_failed_batch.py", story, victim)
        if victim >= 0:
            job.must_say("[0] the batch has failed")
        return job

    def check_cells(self, victim: int) -> None:
        job = self.play("sums_outside", victim)
        wait_until(lambda: job.output().count(" cells\n") == 3 or "Traceback" in job.output(), "the row's sum")
        self.assertEqual(job.output().count("the row has 3 cells"), 3, job.output())

    def test_all_is_well_without_a_death(self) -> None:
        self.check_cells(victim=-1)
        self.assertEnds(self.play("starts_requests", victim=-1))

    # journal/bugs/skipped-call-matches-one-outside-the-batch.md
    def test_a_sum_outside_does_not_match_one_that_was_skipped(self) -> None:
        self.check_cells(victim=5)

    def test_two_requests_outside_do_not_match_each_other(self) -> None:
        job = self.play("starts_two_outside", victim=5)
        job.must_say("[1] the row has")
        self.assertIn("[1] the row has 3 cells", job.output())

    # journal/bugs/requests-in-a-redone-batch-wait-for-each-other.md
    def test_requests_round_a_ring_can_be_redone(self) -> None:
        job = self.play("starts_requests", victim=5)
        self.assertTrue(within(PATIENCE, lambda: job.output().count("has finished") == 5), job.output())


if __name__ == "__main__":
    main()
