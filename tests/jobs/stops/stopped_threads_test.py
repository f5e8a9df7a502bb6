"""A stop at a checkpoint, in a Python program whose threads wait for each other."""
import sys

from harness import SOURCE, CannotRun, JobTest, Process, main, unsanitized


@unsanitized
class AWriterThatWaitsForLines(JobTest):
    def start(self, main_thread: str, behaviour: str, *flags: str) -> Process:
        self.built("python")
        return self.launch("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "sea",
                           "--stop-signal", "USR1", *flags, "--",
                           sys.executable, SOURCE / "tests/jobs/python/stops_beside_a_queue.py", main_thread, behaviour)

    def closes_its_file(self, main_thread: str, behaviour: str) -> None:
        job = self.start(main_thread, behaviour)
        if job.exit_code() != 75:
            raise CannotRun(job.output())
        diaries = [(self.folder / f"diary-{rank}").read_text() for rank in range(2)]
        self.assertEqual(diaries, 2 * ["step 1\n"], job.output())
        self.assertNotIn("Traceback", job.output())

    def test_closes_its_file_on_the_main_thread(self) -> None:
        self.closes_its_file("writer", "plain")

    def test_closes_its_file_on_another_thread(self) -> None:
        self.closes_its_file("model", "plain")

    def test_writes_what_is_queued_and_then_runs_its_finally(self) -> None:
        self.closes_its_file("model", "lags")

    def test_writes_its_backlog_on_another_thread(self) -> None:
        self.closes_its_file("model", "late")

    # journal/bugs/stop-leaves-a-python-thread-waiting.md
    def test_writes_its_backlog_on_the_main_thread(self) -> None:
        self.closes_its_file("writer", "late")

    def test_takes_no_false_line_from_a_simple_queue(self) -> None:
        self.closes_its_file("model", "lags simple")

    def test_runs_its_finally_if_it_polls(self) -> None:
        self.closes_its_file("model", "lags polls")

    def test_runs_its_finally_if_it_makes_a_call(self) -> None:
        self.closes_its_file("model", "lags calls")

    def test_costs_only_the_grace_period_if_nobody_ends_it(self) -> None:
        self.assertEnds(self.start("model", "forgotten", "--grace-period", "2s"), 75)
        self.assertEqual(list(self.folder.glob("diary-*")), [], "the library has ended a thread")
        self.assertEqual(self.assertEnds(self.start("model", "plain")).count("has resumed"), 2)


if __name__ == "__main__":
    main()
