"""`gridcast stop` says that a job has ended only if it has."""

import contextlib
import signal
from pathlib import Path

from harness import Process, main, wait_until
from steered_run import SAVED, STOPPED, SteeredRun


def has_found_its_launcher(stop: Process) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(file.readlink().name == "absent" for file in Path(f"/proc/{stop.pid}/fd").iterdir())
    return False


class AStopBetweenAttempts(SteeredRun):
    def test_ends_a_run_whose_attempt_is_failing(self) -> None:
        self.plan(3)
        self.under_way()
        self.steer("no-exit")
        self.steer("abort", 3)
        self.machines[0].must_say("to end (--grace-period)")
        stop = self.on(1, "stop")
        wait_until(lambda: has_found_its_launcher(stop), "the stop")
        self.allow("no-exit")
        self.assertEnds(stop)
        self.assertFalse(self.goes_on(20), stop.output())
        self.assertIn("stopped for good", self.assert_all_end(STOPPED))

    def test_at_a_checkpoint_waits_for_the_next_attempts_save(self) -> None:
        self.plan(1, columns=2)
        self.under_way()
        self.stop_saving()
        stop = self.on(0, "stop", "--at-checkpoint")
        stop.must_say("next blocking save")
        self.steer("abort", 3)
        wait_until(lambda: self.output().partition("attempt 2")[2].count("unsaved") > 40, "the next attempt")
        self.assertIsNone(stop.exit_code(0), stop.output())
        self.allow("no-saves")
        self.assertEnds(stop)
        self.assert_all_end(SAVED)

    def test_works_on_a_host_that_has_left_its_attempt_and_has_no_place(self) -> None:
        self.plan(3, standbys=1)
        self.under_way()
        for at in 1, 2, 3:
            self.signal_machine(at, signal.SIGSTOP)
        self.machines[0].must_say("leaves its attempt")
        wait_until(lambda: "Any 3 will do" in self.machines[0].output().partition("leaves its")[2], "its wait")
        self.assertIn("could not be reached", self.assertEnds(self.on(0, "stop"), 1))
        self.assert_all_end(STOPPED, 0)

    def test_would_always_find_a_folder_of_the_runs(self) -> None:
        self.plan(1, columns=2)
        self.under_way()
        self.steer("abort", 3)
        while "attempt 2" not in self.output() and self.machines[0].exit_code(0) is None:
            # One listing may miss both the folder that comes and the one that goes.
            self.assertTrue(any(any(self.folder.glob("tmp-0/*/gridcast-job")) for _ in range(2)))


class AStopWithAHostOutOfReach(SteeredRun):
    def freeze_a_host(self) -> None:
        self.plan(3, standbys=1)
        self.under_way("run")
        self.signal_machine(2, signal.SIGSTOP)

    def test_names_it_on_a_standby(self) -> None:
        self.freeze_a_host()
        self.assertIn(self.host(2), self.assertEnds(self.on(3, "stop"), 1))

    def test_names_it_after_a_standby_has_replaced_it(self) -> None:
        self.freeze_a_host()
        self.machines[3].must_say("rejoins the running job")
        self.assertIn(self.host(2), self.assertEnds(self.on(0, "stop"), 1))


if __name__ == "__main__":
    main()
