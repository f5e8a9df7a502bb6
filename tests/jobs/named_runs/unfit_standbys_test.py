"""A machine that says that it stands by can take a place when that is needed."""

from harness import PATIENCE, main, within
from shares_harness import SharesTest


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

    def test_is_refused_at_once_or_serves_with_its_program_in_another_folder(self) -> None:
        self.build("elsewhere/model", gain=1)
        self.check("elsewhere/model")

    def test_is_refused_at_once_or_serves_with_a_default_spelled_out(self) -> None:
        self.check("./model", "--latency", "20us")

    def test_is_refused_at_once_or_serves_with_a_setting_that_nodes_compare(self) -> None:
        self.check("./model", "--suspicion-timeout", "4s")


if __name__ == "__main__":
    main()
