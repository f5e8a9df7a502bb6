"""Mistakes of a program's that should fail its call, and that give a success instead."""
import signal

from harness import JobTest, known_issue, main, symptom


class UnnoticedMistakes(JobTest):
    # journal/bugs/operations-with-other-tables-pass-for-one.md
    @known_issue(
        "wrong result", cause="program",
        trigger="Ranks give one custom operation different captures, or different operations one signature.",
        effect="The call succeeds with a mixture.",
        way_round="Give `custom()` those values as its table.")
    def test_operations_whose_captures_differ_mismatch(self) -> None:
        with symptom("'got none' unexpectedly found"):
            self.check_mismatch("captures")

    def test_operations_whose_tables_differ_mismatch(self) -> None:
        self.check_mismatch("tables")

    def test_tables_are_compared_by_their_values_alone(self) -> None:
        self.assertEnds(self.launch("--grid", "1x2", "--", self.program("compares_tables")))

    def check_mismatch(self, case: str) -> None:
        job = self.launch("--grid", "1x2", "--", self.program("unnoticed_mistakes"), case)
        job.must_say("[1] got")
        self.assertNotIn("got none", job.output())

    # journal/bugs/unhooked-exit-spoils-a-sum.md
    def test_an_exit_that_is_not_hooked_spoils_no_sum(self) -> None:
        job = self.ranks([self.program("unnoticed_mistakes"), "exit"], "1x2", exit_hook="off", log="debug",
                         isolation_timeout="5s").start()
        job[0].must_say(": started: ")
        job[0].signal(signal.SIGUSR1)
        job[1].must_say("got ")
        self.assertNotIn("667", job[1].output().partition("got none")[2].partition("\n")[0])


if __name__ == "__main__":
    main()
