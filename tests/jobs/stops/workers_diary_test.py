"""A Python worker that is stopped at a checkpoint still writes what it has."""
import signal
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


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

    def test_if_the_main_thread_joins_it_with_a_timeout(self) -> None:
        self.check("timed-join")

    def test_to_a_file_that_the_main_thread_has_opened(self) -> None:
        self.check("event")


@unsanitized
class AStoppedWorkerUnwindsFirst(JobTest):
    def check(self, how: str, expected: str, *flags: str) -> None:
        self.built("python")
        job = self.launch("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "sea",
                          "--stop-signal", "USR1", *flags, "--",
                          sys.executable, SOURCE / "tests/jobs/python/unwinds_in_order.py", how)
        self.assertEqual(job.exit_code(), 75, job.output())
        diaries = [(self.folder / f"diary-{rank}").read_text().split() for rank in range(2)]
        self.assertEqual(diaries, 2 * [expected.split()], job.output())
        self.assertNotIn("Traceback", job.output())

    def test_in_a_pool(self) -> None:
        self.check("pool", "worker owner")

    def test_if_the_main_thread_makes_a_call(self) -> None:
        self.check("call", "worker owner")

    def test_if_a_third_thread_joins_it_with_a_timeout(self) -> None:
        self.check("third", "worker owner")

    def test_unless_it_waits_for_the_main_threads_finally(self) -> None:
        self.check("waits", "owner worker")

    def test_unless_it_needs_the_main_threads_lock(self) -> None:
        self.check("locks", "owner worker", "--grace-period", "12s")

    def test_but_after_another_thread_has_written_its_backlog(self) -> None:
        self.check("backlog", "writer worker owner")

    def test_as_a_main_thread_that_saves_does_after_a_daemons_backlog(self) -> None:
        self.check("backlog of the main thread's daemon", "writer worker owner")

    def test_and_a_second_worker_in_a_call_does_not_pass_for_finished(self) -> None:
        self.check("caller", "worker owner")

    def test_as_does_a_second_worker_in_a_call(self) -> None:
        self.check("slow caller", "worker worker owner")

    def test_as_does_a_worker_in_a_call_if_the_main_thread_saves(self) -> None:
        self.check("slow caller beside main", "worker worker owner")

    def test_and_the_exit_awaits_another_thread(self) -> None:
        self.check("other", "worker owner other")


if __name__ == "__main__":
    main()
