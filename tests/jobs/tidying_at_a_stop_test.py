"""A stop at a checkpoint lets the program's own tidying run to its end."""
import sys

from harness import SOURCE, CannotRun, JobTest, known_issue, main, unsanitized

# journal/bugs/stop-evicts-another-threads-call.md
evicts_a_thread = known_issue(
    "lost data",
    trigger="A job stops at a checkpoint while a second thread makes calls, and exits or rejoins on `evicted`.",
    effect="That ends the rank before it has flushed its output, and the job may exit with 1.",
    way_round="Let such a thread just return.")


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

    # journal/bugs/stop-breaks-pythons-tuples.md
    @known_issue(
        "lost data",
        trigger="After a stop at a checkpoint, Python works on for over 0.5 s, and makes tuples from generators.",
        effect="`tuple()` can raise `SystemError`, so the rest of that `finally` is skipped.",
        way_round="Make lists there.")
    def test_pythons_finally_can_make_tuples(self) -> None:
        self.check_python("stops", 75)

    def test_outlasts_a_thread_that_returns_when_evicted(self) -> None:
        self.check(self.program("stops_beside_a_caller"), "returns")

    @evicts_a_thread
    def test_outlasts_a_thread_that_exits_when_evicted(self) -> None:
        self.check(self.program("stops_beside_a_caller"), "exits")

    @evicts_a_thread
    def test_outlasts_a_thread_that_rejoins_when_evicted(self) -> None:
        self.check(self.program("stops_beside_a_caller"), "rejoins")


if __name__ == "__main__":
    main()
