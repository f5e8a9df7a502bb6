"""A stop at a checkpoint that meets a model on an executor's thread."""
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


@unsanitized
class AStoppedExecutor(JobTest):
    def stop(self, how: str) -> str:
        self.built("python")
        job = self.launch("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "sea",
                          "--stop-signal", "USR1", "--grace-period", "12s", "--",
                          sys.executable, SOURCE / "tests/jobs/python/model_in_an_executor.py", how)
        if job.exit_code() != 75:
            raise CannotRun(job.output())
        return job.output()

    def test_lets_the_event_loops_thread_tidy_up(self) -> None:
        self.assertEqual(self.stop("asyncio").count("has tidied up"), 2)

    def test_lets_no_task_behind_the_model_finish_the_job(self) -> None:
        self.assertNotIn("has finished", self.stop("queued"))

    def test_runs_a_task_that_the_models_finally_submits(self) -> None:
        self.assertEqual(self.stop("hands over").count("has written"), 2)

    def test_keeps_the_backlog_of_its_other_thread(self) -> None:
        self.assertEqual(self.stop("backlog").count("has written"), 2)


if __name__ == "__main__":
    main()
