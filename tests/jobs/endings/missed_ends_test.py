"""The end of a job or of an attempt reaches whoever was stopped, away or waiting."""

import signal

from harness import main, wait_until
from machine_room import send
from steered_run import STOPPED
from troubled_run import TroubledRun


class AStoppedProcess(TroubledRun):
    def test_that_was_replaced_does_not_hold_up_a_job_with_no_name(self) -> None:
        self.plan(3, "--spares", 2, columns=2)
        self.under_way("run")
        send([self.process_of(2)], signal.SIGSTOP)
        self.machines[2].must_say("[2] restored")
        self.must_go_on()
        self.steer("finish")
        self.assert_all_end(0)


class AMachineThatWasDown(TroubledRun):
    def test_hears_of_a_stop_between_two_attempts(self) -> None:
        self.plan(3)
        self.under_way()
        self.cut_power()
        for machine in [self.start(at) for at in (0, 1)]:
            machine.must_say(f"cannot use their disks: {self.host(2)};")
        self.on(0, "stop")
        for at in 0, 1:
            self.machines[at].must_say("was stopped for good")
            self.must_end(self.machines[at], STOPPED)
        self.assertIn("was stopped for good", self.assertEnds(self.start(2), STOPPED))


class AFinishThatMostDisksHave(TroubledRun):
    def test_is_believed_by_each_machine_alone(self) -> None:
        self.plan(3)
        self.under_way()
        self.steer("finish")
        self.assert_all_end(0)
        for at in range(3):
            self.assertIn("has finished", self.assertEnds(self.start(at)))


class ANamedRunsOperator(TroubledRun):
    def test_is_told_if_the_attempt_ends_before_a_node_has_retired(self) -> None:
        self.plan(3, "--spares", 2, columns=2)
        self.under_way()
        self.wait_for_members(6)
        self.stop_saving()
        retire = self.on(0, "retire", "--wait", 1)
        retire.must_say("in the next blocking save")
        self.steer("abort", 3)
        self.assertIn("has not retired", self.assertEnds(retire, 1))

    def test_is_advised_to_resume_by_a_state_folder_that_a_lost_machine_wrote_last(self) -> None:
        self.plan(3, "--spares", 2, "--state", "state", columns=2)
        self.under_way()
        self.wait_for_members(6)
        directions = (self.folder / "state/gridcast-job").read_text()
        writer = next(at for at in range(3) if f"/tmp-{at}/" in directions)
        self.cut_power(writer)
        advice = ""

        def advises() -> bool:
            nonlocal advice
            status = self.on((writer + 1) % 3, "status", "state")
            status.exit_code()
            advice = status.output()
            return "--rejoin" in advice or "gridcast resume" in advice

        wait_until(advises, "advice on the lost machine")
        self.assertNotIn("--rejoin", advice)


if __name__ == "__main__":
    main()
