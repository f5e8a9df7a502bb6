"""A Python worker that is stopped at a checkpoint can be told from one that has done its work."""
import signal
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


@unsanitized
class TheMainThreadGivesNoResult(JobTest):
    def check(self, how: str) -> None:
        self.built("python")
        job = self.launch("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "sea",
                          "--stop-signal", "USR1", "--",
                          sys.executable, SOURCE / "tests/jobs/python/waits_for_its_model.py", how)
        job.must_say("has saved")
        job.signal(signal.SIGUSR1)
        if job.exit_code() != 75:
            raise CannotRun(job.output())
        self.assertNotIn("the final result", job.output())
        self.assertNotIn("Traceback", job.output())

    def test_if_it_joins_the_worker(self) -> None:
        self.check("join")

    def test_if_it_polls_the_worker(self) -> None:
        self.check("poll")

    def test_if_it_waits_for_the_workers_future(self) -> None:
        self.check("future")

    def test_if_it_waits_for_the_workers_finally(self) -> None:
        self.check("event")


if __name__ == "__main__":
    main()
