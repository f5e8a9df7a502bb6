"""A named run's `resume` gives 0 only once most of its disks say that it has finished."""

import signal
from pathlib import Path

from harness import main, wait_until
from steered_run import LACKS_MACHINES, STOPPED, SteeredRun

WAITS = "waiting, because all ranks have finished, but too few disks have recorded that"


class AnEndThatCannotBeRecorded(SteeredRun):
    def finish_with_failing_disks(self, *failing: int) -> None:
        """A link to itself is in the record's way."""
        self.under_way()
        name = min(self.disk(0).glob("named-*")).name[:-1] + "2"
        self.obstacles: list[Path] = [self.disk(at) / name for at in failing]
        for obstacle in self.obstacles:
            obstacle.symlink_to(name)
        self.steer("finish")

    def mend_disks(self) -> None:
        for obstacle in self.obstacles:
            obstacle.unlink()

    def assert_waits(self, *machines: int) -> None:
        for at in machines:
            self.assertTrue(self.machines[at].says(WAITS), self.output())
        self.assertEqual({machine.exit_code(0) for machine in self.machines.values()}, {None})

    def assert_finishes_for_good(self) -> None:
        self.assertNotIn("attempt 2", self.assert_all_end(0))
        self.start_all()
        self.assertNotIn("restored", self.assert_all_end(0))

    def test_in_a_shared_folder_is_tried_until_it_can_be(self) -> None:
        self.plan(3, shared=True)
        self.finish_with_failing_disks(0)
        self.assert_waits(0, 1, 2)
        self.assertIn("too few disks have recorded", self.assertEnds(self.on(0, "status"), 1))
        self.mend_disks()
        self.assert_finishes_for_good()

    def test_on_most_disks_holds_up_a_standby_too(self) -> None:
        self.plan(3, standbys=1)
        self.finish_with_failing_disks(1, 2)
        self.assert_waits(0, 1, 2)
        self.mend_disks()
        self.assert_finishes_for_good()

    def test_on_most_disks_is_no_success_for_the_next_resume_either(self) -> None:
        self.plan(3)
        self.finish_with_failing_disks(1, 2)
        self.assert_waits(0, 1, 2)
        for machine in self.machines.values():
            machine.end()
        for at in 1, 2:
            self.start(at)
        self.machines[2].must_say("waiting, because")
        self.start(0)
        self.assert_waits(0, 1, 2)
        self.mend_disks()
        self.assert_finishes_for_good()

    def test_on_one_disk_of_three_holds_nothing_up(self) -> None:
        self.plan(3)
        self.finish_with_failing_disks(1)
        self.assert_all_end(0)

    def check_that_it_waits_through_a_reboot(self) -> None:
        self.finish_with_failing_disks(1, 2)
        self.assert_waits(0, 1, 2)
        for at in 1, 2:
            self.machines[at].end()
        self.mend_disks()
        wait_until(lambda: self.machines[0].output().count("waiting, because") > 1, "a wait for the machines")
        self.assertIsNone(self.machines[0].exit_code(0))
        for at in 1, 2:
            self.start(at)
        self.assert_finishes_for_good()

    def test_is_recorded_by_machines_that_have_rebooted(self) -> None:
        self.plan(3)
        self.check_that_it_waits_through_a_reboot()

    def test_is_recorded_by_machines_that_have_rebooted_beside_a_standby(self) -> None:
        self.plan(3, standbys=1)
        self.check_that_it_waits_through_a_reboot()

    def test_gives_way_to_an_attempt_of_machines_that_never_heard_of_it(self) -> None:
        self.plan(3, "--spares", 1, shared=True)
        self.finish_with_failing_disks(0)
        self.assert_waits(0, 1, 2)
        self.machines[2].signal(signal.SIGSTOP)
        for at in 0, 1:
            self.machines[at].end()
        self.mend_disks()
        self.allow("finish")
        for at in 0, 1:
            self.start(at)
        self.machines[0].must_say("confirmed")
        self.machines[2].signal(signal.SIGCONT)
        self.assertTrue(self.machines[2].says("joins attempt 2"), self.output())

    def test_gives_69_when_patience_runs_out(self) -> None:
        self.plan(1, "--patience", "10s", columns=2)
        self.finish_with_failing_disks(0)
        self.assertIn("too few disks have recorded", self.assert_all_end(LACKS_MACHINES))

    def test_can_be_stopped(self) -> None:
        self.plan(3, shared=True)
        self.finish_with_failing_disks(0)
        self.assert_waits(0)
        self.assertEnds(self.on(1, "stop"))
        self.assertIn("not for good", self.assert_all_end(STOPPED))


if __name__ == "__main__":
    main()
