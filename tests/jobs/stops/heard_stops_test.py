"""A request to stop at a checkpoint outlives the machine that it was given to."""

import signal

from harness import main, wait_until
from steered_run import SAVED, SteeredRun


class AStopThatAllHaveHeardOf(SteeredRun):
    def test_is_granted_though_its_machine_and_its_attempt_are_lost(self) -> None:
        self.plan(3, "--stop-signal", "USR1")
        self.under_way()
        self.stop_saving()
        self.machines[2].signal(signal.SIGUSR1)
        wait_until(lambda: list(self.folder.glob("tmp-0/gridcast-*/stop-at-checkpoint")), "the request to spread")
        for at in 2, 1:
            self.machines[at].end()
        self.machines[0].must_say("leaves its attempt")
        self.allow("no-saves")
        for at in 2, 1:
            self.start(at)
        self.machines[0].must_say("attempt 2 of run sea")
        self.assertFalse(self.goes_on(40))
        self.assert_all_end(SAVED)


if __name__ == "__main__":
    main()
