"""A stop at a checkpoint, in a Python program whose threads wait for each other."""
import sys

from harness import SOURCE, CannotRun, JobTest, known_issue, main, unsanitized


@unsanitized
class AWriterThatWaitsForLines(JobTest):
    def closes_its_file(self, main_thread: str, behaviour: str, *flags: str) -> None:
        self.built("python")
        job = self.launch("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "sea",
                          "--stop-signal", "USR1", *flags, "--",
                          sys.executable, SOURCE / "tests/jobs/python/stops_beside_a_queue.py", main_thread, behaviour)
        if job.exit_code() != 75:
            raise CannotRun(job.output())
        diaries = [(self.folder / f"diary-{rank}").read_text() for rank in range(2)]
        self.assertEqual(diaries, 2 * ["step 1\n"], job.output())
        self.assertNotIn("Traceback", job.output())

    def test_closes_its_file_if_the_model_tells_it_to(self) -> None:
        self.closes_its_file("model", "tells")
        self.closes_its_file("writer", "tells")

    def test_closes_its_file_on_the_main_thread(self) -> None:
        self.closes_its_file("writer", "plain", "--grace-period", "5s")

    def test_closes_its_file_on_another_thread(self) -> None:
        self.closes_its_file("model", "plain", "--grace-period", "5s")

    def test_writes_what_is_queued_and_then_runs_its_finally(self) -> None:
        self.closes_its_file("model", "lags")

    def test_has_its_file_flushed_if_it_cannot_be_woken(self) -> None:
        self.closes_its_file("model", "sleeps", "--grace-period", "5s")

    def test_writes_its_backlog_on_another_thread(self) -> None:
        self.closes_its_file("model", "late")

    def test_writes_its_backlog_on_a_busy_main_thread(self) -> None:
        self.closes_its_file("writer", "busy")

    # journal/bugs/stop-leaves-a-python-thread-waiting.md
    @known_issue("lost data",
                 trigger="A Python worker is stopped at a checkpoint, and the main thread waits for its end to write.",
                 effect="The main thread gets `SystemExit` in that wait, and does not write.",
                 way_round="Write in a `finally`, or on another thread.")
    def test_writes_its_backlog_on_the_main_thread(self) -> None:
        self.closes_its_file("writer", "late")

    def test_runs_its_finally_if_it_waits_in_a_simple_queue(self) -> None:
        self.closes_its_file("model", "lags and sleeps", "--grace-period", "5s")

    def test_runs_its_finally_if_it_polls(self) -> None:
        self.closes_its_file("model", "lags and polls", "--grace-period", "8s")

    def test_takes_no_false_line_from_a_simple_queue(self) -> None:
        self.closes_its_file("model", "lags and iterates", "--grace-period", "8s")

    def test_runs_its_finally_if_it_makes_a_call(self) -> None:
        self.closes_its_file("model", "lags and calls")


if __name__ == "__main__":
    main()
