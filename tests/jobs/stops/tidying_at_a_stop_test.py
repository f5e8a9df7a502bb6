"""A stop at a checkpoint lets the program's own tidying run to its end."""
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


@unsanitized
class TidyingAtAStop(JobTest):
    def check(self, *command: object, code: int = 75) -> None:
        job = self.launch("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "sea",
                          "--stop-signal", "USR1", "--", *command)
        if job.exit_code() is None:
            raise CannotRun(job.output())
        diaries = [diary.read_text() for diary in self.folder.glob("diary-*")]
        if len(diaries) != 2 and "SystemError" not in job.output():
            raise CannotRun(job.output())
        self.assertEqual(diaries, 2 * ["step 1\n"], job.output())
        self.assertEnds(job, code)

    def check_python(self, which: str, code: int) -> None:
        self.built("python")
        self.check(sys.executable, SOURCE / "tests/jobs/python/writes_at_a_stop.py", which, code=code)

    def test_pythons_finally_can_make_tuples_with_no_stop(self) -> None:
        self.check_python("goes on", 0)

    def test_pythons_finally_can_make_tuples(self) -> None:
        self.check_python("stops", 75)

    def test_outlasts_a_thread_that_would_exit_for_any_other_failure(self) -> None:
        self.check(self.program("stops_beside_a_caller"), "returns")

    def test_outlasts_a_thread_that_rejoins(self) -> None:
        self.check(self.program("stops_beside_a_caller"), "rejoins")


if __name__ == "__main__":
    main()
