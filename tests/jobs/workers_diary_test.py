"""A Python worker that is stopped at a checkpoint still writes what it has."""
import signal
import sys

from harness import SOURCE, CannotRun, JobTest, known_issue, main, unsanitized


@unsanitized
class AStoppedWorkerWritesItsDiary(JobTest):
    def check(self, how: str) -> None:
        self.built("python")
        diary = self.folder / "diary-0"
        diary.touch()
        job = self.launch("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "sea",
                          "--stop-signal", "USR1", "--",
                          sys.executable, SOURCE / "tests/jobs/python/worker_keeps_a_diary.py", how)
        job.must_say("has saved")
        job.signal(signal.SIGUSR1)
        if job.exit_code() != 75:
            raise CannotRun(job.output())
        self.assertEqual(diary.read_text(), "the steps so far\n")

    def test_if_the_main_thread_joins_it(self) -> None:
        self.check("join")

    # journal/bugs/timed-join-cuts-a-stopped-worker-off.md
    @known_issue(
        "lost data",
        trigger="A Python worker is stopped at a checkpoint, and the main thread joins it with a timeout.",
        effect="The rank exits in the middle of the worker's `finally`, whose output is lost.",
        way_round="Join it with no timeout.")
    def test_if_the_main_thread_joins_it_with_a_timeout(self) -> None:
        self.check("timed-join")

    # journal/bugs/main-thread-closes-a-stopped-workers-file.md
    @known_issue(
        "lost data",
        trigger="A Python worker is stopped at a checkpoint. "
                "The main thread holds its file in a `with`, and polls or waits for an event.",
        effect="The file is closed before the worker's `finally` can write to it.",
        way_round="Let the worker open its own files, or join it with no timeout.")
    def test_to_a_file_that_the_main_thread_has_opened(self) -> None:
        self.check("event")


if __name__ == "__main__":
    main()
