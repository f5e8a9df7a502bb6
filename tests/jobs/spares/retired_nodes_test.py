"""A retired node stays out until `gridcast restart`, or the next attempt."""

import os
import signal

from harness import main, wait_until
from steered_run import SteeredRun


class ARetiredNode(SteeredRun):
    def retire_node_6(self, verb: str) -> None:
        """It has rank 4, and the last machine has rank 5 too."""
        self.plan(3, "--spares", "column", columns=3, shared=True)
        self.under_way(verb)
        self.must_end(self.on(2, "retire", "--wait", 6))
        wait_until(lambda: any(self.folder.glob("tmp-0/*/retired-nodes")), "the news to spread")

    def test_stays_out_when_its_machine_rejoins_the_attempt(self) -> None:
        self.retire_node_6("resume")
        self.machines[2].end()
        self.start(2, "--event-log", "events").must_say("confirmed")
        self.assertNotRegex((self.folder / "events").read_text(), r'"node": ?6\b')

    def test_is_waited_for_though_its_note_could_not_be_written_at_first(self) -> None:
        self.plan(2, "--spares", 1, columns=3)
        self.under_way("run")
        obstacles = [mailbox / "retired-nodes" for mailbox in self.folder.glob("*/gridcast-*") if mailbox.is_dir()]
        for obstacle in obstacles:
            obstacle.mkdir()
        retire = self.on(0, "retire", "--wait", 1)
        self.machines[0].must_say("node 1 has retired")
        self.assertIsNone(retire.exit_code(1), retire.output())
        for obstacle in obstacles:
            obstacle.rmdir()
        self.assertEnds(retire, seconds=20)

    def test_is_awaited_though_it_crashes_before_the_save_and_is_restarted(self) -> None:
        self.plan(2, "--spares", 1, "--restarts", 1, columns=3)
        self.under_way("run")
        self.stop_saving()
        retire = self.on(0, "retire", "--wait", 1)
        retire.must_say("in the next blocking save")
        self.steer("no-join")
        os.kill(self.process_of(1), signal.SIGKILL)
        self.machines[0].must_say("is being restarted")
        self.assertIsNone(retire.exit_code(2), retire.output())
        self.allow("no-join")
        self.allow("no-saves")
        self.assertEnds(retire)
        self.assertTrue(self.machines[0].says("node 1 has retired"), self.output())

    def test_retires_after_such_a_crash_though_no_command_waits(self) -> None:
        self.plan(2, "--spares", 1, "--restarts", 1, columns=3)
        self.under_way("run")
        self.stop_saving()
        self.must_end(self.on(0, "retire", 1))
        os.kill(self.process_of(1), signal.SIGKILL)
        self.machines[0].must_say("is being restarted")
        self.allow("no-saves")
        wait_until(lambda: "node 1 has retired" in self.output() or "back to node 1" in self.output(), "its return")
        self.assertIn("node 1 has retired", self.output())
        self.must_end(self.on(0, "restart", 1))
        wait_until(lambda: self.output().count("has retired") > 1 or "back to node 1" in self.output(), "its repair")
        self.assertIn("back to node 1", self.output())

    def test_stays_out_when_a_crashed_one_is_rejoined(self) -> None:
        self.retire_node_6("run")
        run = self.must_end(self.on(0, "status", "--run")).strip()
        os.kill(self.process_of(5), signal.SIGKILL)
        self.machines[2].must_say("SIGKILL")
        self.assertIn("has restarted node 7,", self.must_end(self.start(2, "--rejoin", run, verb="run")))


if __name__ == "__main__":
    main()
