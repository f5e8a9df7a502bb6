"""A stop at a checkpoint ends the machines that sleep through it, and no later `resume`."""

import json
import signal

from harness import PATIENCE, main, wait_until, within
from machine_room import descendants, send
from steered_run import SAVED
from troubled_run import TroubledRun


class SleepingRun(TroubledRun):
    def signal_machines(self, number: signal.Signals, *machines: int) -> None:
        for at in machines:
            send([self.machines[at].pid, *descendants(self.machines[at].pid)], number)

    def has_no_standby(self) -> bool:
        status = self.on(0, "status", "--json")
        return status.exit_code() == 0 and json.loads(status.output())["standby"]["ready"] == []

    def stop_without(self, *sleepers: int) -> None:
        self.signal_machines(signal.SIGSTOP, *sleepers)
        # Until they are missed, the news would wait for them in their connections.
        if self.count > self.hosts:
            wait_until(self.has_no_standby, "the standbys to be missed")
        else:
            self.machines[0].must_say("has fallen silent")
        self.on(0, "stop", "--at-checkpoint")
        for at in self.machines.keys() - sleepers:
            self.must_end(self.machines[at], SAVED)

    def assert_end_on_waking(self, *sleepers: int) -> None:
        begun = self.output().count(" begins")
        self.signal_machines(signal.SIGCONT, *sleepers)
        machines = [self.machines[at] for at in sleepers]
        within(PATIENCE, lambda: self.output().count(" begins") > begun or all(it.exit_code(0) for it in machines))
        self.assertEqual(self.output().count(" begins"), begun, "the run has started again")
        for machine in machines:
            self.assertIn("it has saved to disk, and can be resumed", self.assertEnds(machine, SAVED))

    def assert_goes_on_when_resumed(self) -> None:
        self.assert_resumes(self.last("confirmed"), unless="has ended for now")
        self.assertEqual(list(self.folder.glob("disk-0/paused-*")) + list(self.folder.glob("disk/paused-*")), [])


class StandbysThatSleepThroughAStop(SleepingRun):
    def test_do_not_start_the_run_again_from_a_shared_folder(self) -> None:
        self.plan(2, standbys=2, shared=True)
        self.under_way()
        self.stop_without(2, 3)
        self.assert_end_on_waking(2, 3)
        self.assert_goes_on_when_resumed()

    def test_are_told_of_it_if_they_have_disks_of_their_own(self) -> None:
        self.plan(2, standbys=2)
        self.under_way()
        self.stop_without(2, 3)
        self.assert_end_on_waking(2, 3)

    def test_stand_by_again_if_the_run_has_been_resumed_meanwhile(self) -> None:
        self.plan(2, standbys=1, shared=True)
        self.under_way()
        self.stop_without(2)
        for at in 0, 1:
            self.start(at)
        self.machines[0].must_say("confirmed")
        self.signal_machines(signal.SIGCONT, 2)
        self.wait_for(lambda: "stands by for attempt 2" in self.output(), unless="has ended for now")


class AMachineThatSleepsThroughAStop(SleepingRun):
    def sleep_through_it(self, shared: bool) -> None:
        self.plan(3, "--spares", 2, columns=2, shared=shared)
        self.under_way()
        self.stop_without(2)
        self.assert_end_on_waking(2)

    def test_finds_it_in_a_shared_folder(self) -> None:
        self.sleep_through_it(shared=True)

    def test_is_told_of_it_if_it_has_a_disk_of_its_own(self) -> None:
        self.sleep_through_it(shared=False)
        self.assert_goes_on_when_resumed()

    def test_ends_no_new_resume_if_its_ranks_had_the_stop(self) -> None:
        self.plan(3, "--transport", "tcp", standbys=1)
        self.under_way()
        send([self.machines[2].pid], signal.SIGSTOP)
        self.on(0, "stop", "--at-checkpoint")
        for at in 0, 1, 3:
            self.must_end(self.machines[at], SAVED)
        self.start(0).must_say("waiting, because")
        send([self.machines[2].pid], signal.SIGCONT)
        self.must_end(self.machines[2], SAVED)
        self.assertIsNone(self.machines[0].exit_code(5))

    def test_is_told_of_it_if_a_standby_has_taken_its_place(self) -> None:
        self.plan(3, "--transport", "tcp", standbys=1)
        self.under_way()
        self.signal_machines(signal.SIGSTOP, 2)
        self.machines[3].must_say("confirmed")
        self.stop_without(2)
        self.assert_end_on_waking(2)


if __name__ == "__main__":
    main()
