"""A stop at a checkpoint, in a Python program whose threads wait for each other."""
import sys

from harness import SOURCE, CannotRun, JobTest, known_issue, main, unsanitized

# journal/bugs/stop-leaves-a-python-thread-waiting.md
thread_waits_on = known_issue(
    "lost data",
    trigger="A Python program stops at a checkpoint while a thread waits for the one that saves.",
    effect="It is killed after the grace period, and that thread's buffered output is lost.",
    way_round="End the other threads in a `finally` round `save()`.")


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

    def test_closes_its_file_if_the_model_tells_it_to(self) -> None:
        self.closes_its_file("model", "tells")
        self.closes_its_file("writer", "tells")

    @thread_waits_on
    def test_closes_its_file_on_the_main_thread(self) -> None:
        self.closes_its_file("writer", "plain", "--grace-period", "5s")

    @thread_waits_on
    def test_closes_its_file_on_another_thread(self) -> None:
        self.closes_its_file("model", "plain", "--grace-period", "5s")


if __name__ == "__main__":
    main()
