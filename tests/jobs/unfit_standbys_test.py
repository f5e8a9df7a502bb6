"""A machine that says that it stands by can take a place when that is needed."""

from harness import PATIENCE, known_issue, main, within
from shares_harness import SharesTest

refused_too_late = known_issue(
    "stranded run",
    trigger="A named run's standby has its program in another folder, or writes a recorded setting in another way.",
    effect="It stands by and counts as ready, but exits with 2 when it is needed, so the run waits.",
    way_round="Give standbys the very same words.",
)


class AStandbyWithOtherWords(SharesTest):
    def check(self, program: str, *flags: object) -> None:
        """It may be refused at once, while whoever has started it still looks."""
        self.flags = self.standby()
        launchers = self.under_way("resume")
        self.words = (program,)
        standby = self.on(3, "resume", *flags)
        if not standby.says("stands by"):
            self.assertEnds(standby, 2)
            return
        launchers[1].end()
        within(PATIENCE, lambda: self.sums(standby) or standby.exit_code(0) is not None)
        self.assertTrue(self.sums(standby), standby.output())

    @refused_too_late
    def test_is_refused_at_once_or_serves_with_its_program_in_another_folder(self) -> None:
        self.build("elsewhere/model", gain=1)
        self.check("elsewhere/model")

    @refused_too_late
    def test_is_refused_at_once_or_serves_with_a_default_spelled_out(self) -> None:
        self.check("./model", "--latency", "20us")


if __name__ == "__main__":
    main()
