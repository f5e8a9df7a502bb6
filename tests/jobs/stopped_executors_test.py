"""A stop at a checkpoint that meets a model on an executor's thread."""
import sys

from harness import SOURCE, CannotRun, JobTest, known_issue, main, unsanitized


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

    # journal/bugs/a-stop-meets-an-executor.md
    @known_issue(
        "lost data",
        trigger="A Python model that runs by `asyncio.to_thread()` is stopped at a checkpoint.",
        effect="The main thread hangs and is killed, so its `finally` writes nothing. The checkpoint stands.",
        way_round="Write in the model's own `finally`.")
    def test_lets_the_event_loops_thread_tidy_up(self) -> None:
        self.assertEqual(self.stop("asyncio").count("has tidied up"), 2)

    # journal/bugs/a-stop-meets-an-executor.md
    @known_issue(
        "stop or signal",
        trigger="A Python model in a thread pool is stopped at a checkpoint, with another task queued behind it.",
        effect="That task runs, as if the model had finished.",
        way_round="Take the model's `result()` first.")
    def test_starts_no_task_behind_the_model(self) -> None:
        self.assertNotIn("has finished", self.stop("queued"))


if __name__ == "__main__":
    main()
