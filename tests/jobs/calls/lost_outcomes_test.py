"""No exception, signal or freed handle lets a rank go on without an outcome that it needs."""
import sys

from harness import SOURCE, JobTest, main, unsanitized

SCRIPTS = SOURCE / "tests/jobs/python"


@unsanitized
class LateInterrupts(JobTest):
    def check(self, case: str, *flags: str) -> None:
        self.built("python")
        job = self.launch("--grid", "1x3", *flags, "--", sys.executable, SCRIPTS / "late_interrupts.py", case)
        self.assertEqual(self.assertEnds(job, seconds=120).count("passed"), 1, job.output())

    def test_ctrl_c_at_a_batchs_end_evicts_the_rank(self) -> None:
        self.check("batch")

    def test_a_request_that_is_dropped_after_an_interrupted_wait_evicts_the_rank(self) -> None:
        self.check("request")

    def test_a_join_that_is_interrupted_at_its_end_is_taken_up(self) -> None:
        self.check("join", "--fail-fast")

    def test_ctrl_c_ends_the_wait_of_a_request_to_save(self) -> None:
        self.check("start_save", "--checkpoints", "disk", "--checkpoint-folder", "saved")


class AbandonedBatches(JobTest):
    def check(self, survivors: int, *words: object) -> str:
        job = self.launch("--grid", *words)
        self.assertIsNotNone(job.exit_code())
        self.assertEqual(job.output().count("passed"), survivors, job.output())
        return str(job.output())

    @unsanitized
    def test_in_python_no_exception_hides_a_death(self) -> None:
        self.built("python")
        self.assertNotIn("never checked", self.check(3, "2x3", "--", sys.executable, SCRIPTS / "hidden_deaths.py"))

    def test_in_c_a_freed_handle_hides_no_death(self) -> None:
        self.check(6, "2x2", "--ranks-per-node", 2, "--", self.program("freed_batch_hides_a_death"))

    def test_an_exit_before_the_first_call_has_the_batch_refused(self) -> None:
        output = self.assertEnds(self.launch("--grid", "2x2", "--", self.program("exits_in_an_empty_batch")))
        self.assertEqual(output.count("refused: in call 0 of the batch, the rank left with the batch open"), 3, output)


if __name__ == "__main__":
    main()
