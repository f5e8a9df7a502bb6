"""Dropping a request that can only fail, as an exception for an earlier failure does, evicts nobody."""
from harness import JobTest, main


class ADoomedRequest(JobTest):
    def check(self, case: str, ranks: int, *flags: object) -> None:
        program = self.program("drops_a_doomed_request")
        job = self.launch("--grid", "2x2", "--ranks-per-node", 2, *flags, "--", program, case)
        self.assertEqual(self.assertEnds(job).count("passed"), ranks, job.output())

    def test_may_be_dropped_while_a_restore_is_needed(self) -> None:
        self.check("era", 6, "--spares", 1, "--checkpoints", "memory")

    def test_may_be_dropped_in_a_batch_that_has_failed(self) -> None:
        self.check("batch", 8)


if __name__ == "__main__":
    main()
