"""A save holds the state as it was when the call began, whatever other threads then do to it."""
from harness import JobTest, main


class SavesBesideThreads(JobTest):
    def check(self, call: str, *flags: str) -> None:
        job = self.launch("--grid", "1x3", "--checkpoints", *flags, "--", self.program("state_changes_in_a_save"), call)
        self.assertEqual(self.assertEnds(job).count("] 0 wrong values"), 3, job.output())

    def test_a_save_reads_the_state_before_it_waits(self) -> None:
        self.check("save", "memory")

    def test_starting_over_reads_the_state_before_it_waits(self) -> None:
        self.check("start_over", "memory")

    def test_a_request_to_save_to_disk_reads_the_state_before_it_waits(self) -> None:
        self.check("start_save", "disk", "--checkpoint-folder", "saved")


if __name__ == "__main__":
    main()
