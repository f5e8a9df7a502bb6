"""Every way to stop a named run, in every state of its launcher, on a host with ranks, one with only a spare, and a
standby. Each case checks the exit codes, what was saved, and what the next `resume` does."""

import os
import re
import signal
import socket
from typing import Optional

from harness import Process, main, wait_until
from steered_run import SAVED, STOPPED
from stop_command_test import has_found_its_launcher
from troubled_run import TroubledRun

RANKS, SPARE, STANDBY = 0, 2, 3
STOP, AT_CHECKPOINT = "stop", "stop --at-checkpoint"
STOP_SIGNAL, SIGTERM, SIGINT = "SIGUSR1", "SIGTERM", "SIGINT"
CODES = {STOP: STOPPED, AT_CHECKPOINT: SAVED, STOP_SIGNAL: SAVED, SIGTERM: 143, SIGINT: 130}


class StateTest(TroubledRun):
    hosts_to_try: tuple[int, ...] = RANKS, SPARE, STANDBY

    def reach(self, at: int) -> None:
        """From a run that is under way."""
        raise NotImplementedError

    def check_case(self, way: str, at: int) -> None:
        raise NotImplementedError

    def check(self, way: str) -> None:
        for at in self.hosts_to_try:
            self.setUp()
            self.plan(3, "--spares", 1, "--stop-signal", "USR1", standbys=1, shared=True)
            self.under_way()
            self.reach(at)
            print(f"{way} on machine {at}")
            self.check_case(way, at)
            self.cut_power()

    def ask(self, way: str, at: int) -> Optional[Process]:
        """Gives the command, if it is one."""
        command = None
        if way in (STOP, AT_CHECKPOINT):
            command = asked = self.on(at, *way.split())
            wait_until(lambda: has_found_its_launcher(asked) or asked.exit_code(0) is not None, "the command")
        else:
            self.machines[at].signal(signal.Signals[way])
        return command

    def let_ranks_go_on(self) -> None:
        for file in "no-join", "no-saves", "no-exit":
            (self.folder / file).unlink(missing_ok=True)

    def assert_ends_with(self, at: int, code: int) -> None:
        """As a shell gives it."""
        self.assertIn(self.machines[at].exit_code(), (code, 128 - code), self.machines[at].output())

    def highest(self, news: str) -> int:
        said = "".join(process.output() for process in self.all_spawned)
        return max(map(int, re.findall(rf"\] {news} (\d+)", said)))

    def assert_next_resume_goes_on(self, at_least: int) -> None:
        self.cut_power()
        self.start_all()
        self.wait_for(lambda: self.last("confirmed"), unless="stopped for good|has ended for now")
        self.assertGreaterEqual(self.last("restored"), at_least)
        self.assertTrue(self.goes_on(), self.output())

    def assert_next_resume_starts_nothing(self, code: int) -> None:
        self.start_all()
        self.assertNotIn("restored", self.assert_all_end(code))


class AloneTest(StateTest):
    """The others are down, so only this machine can stop, and not for good."""

    def check_case(self, way: str, at: int) -> None:
        if command := self.ask(way, at):
            self.assertIn("could not be reached", self.assertEnds(command, 1))
        self.assert_ends_with(at, CODES[way])
        self.port += 16  # The old ones may still be taken.
        self.assert_next_resume_goes_on(self.highest("confirmed"))


class TogetherTest(StateTest):
    has_made_last_call = False

    def check_case(self, way: str, at: int) -> None:
        command = self.ask(way, at)
        if way == STOP and self.has_made_last_call:
            self.machines[0].must_say("to end (--grace-period)")
        self.let_ranks_go_on()
        if way in (SIGTERM, SIGINT):
            self.check_that_only_it_leaves(way, at)
            return
        code = 0 if self.has_made_last_call and way != STOP else CODES[way]
        self.assert_all_end(code)
        if command:
            self.assertEnds(command)
        if code == SAVED:
            last_attempt = self.machines[0].output().rpartition("of run sea")[2]
            steps = re.findall(r"\] (?:restored|confirmed|unsaved) (\d+)", last_attempt)
            self.assert_next_resume_goes_on(int(steps[-1]) + 1)
        else:
            self.assert_next_resume_starts_nothing(code)

    def check_that_only_it_leaves(self, way: str, at: int) -> None:
        self.assert_ends_with(at, CODES[way])
        if self.has_made_last_call:
            self.assert_all_end(0, *(set(self.machines) - {at}))
            self.assert_next_resume_starts_nothing(0)
        else:
            self.assert_goes_on(unless="stopped for good|has ended for now")
            self.assert_next_resume_goes_on(self.highest("confirmed"))


class StoppedWhileItWaitsForItsPort(AloneTest):
    hosts_to_try = RANKS, STANDBY

    def reach(self, at: int) -> None:
        self.cut_power()
        with socket.create_server((self.host(at), self.port + self.hosts)) as taken:  # That of the roster.
            self.addCleanup(os.close, os.dup(taken.fileno()))
            self.start(at).must_say("waiting, because")

    def test_by_the_command(self) -> None:
        self.check(STOP)

    def test_at_a_checkpoint(self) -> None:
        self.check(AT_CHECKPOINT)

    def test_by_the_stop_signal(self) -> None:
        self.check(STOP_SIGNAL)

    def test_by_sigterm(self) -> None:
        self.check(SIGTERM)

    def test_by_sigint(self) -> None:
        self.check(SIGINT)


class StoppedWhileItWaitsForTheOthers(AloneTest):
    def reach(self, at: int) -> None:
        self.cut_power()
        self.start(at).must_say("waiting, because")

    def test_by_the_command(self) -> None:
        self.check(STOP)

    def test_at_a_checkpoint(self) -> None:
        self.check(AT_CHECKPOINT)

    def test_by_the_stop_signal(self) -> None:
        self.check(STOP_SIGNAL)

    def test_by_sigterm(self) -> None:
        self.check(SIGTERM)

    def test_by_sigint(self) -> None:
        self.check(SIGINT)


class StoppedWhileRanksStart(TogetherTest):
    def reach(self, at: int) -> None:
        self.cut_power()
        self.steer("no-join")
        self.start_all()
        wait_until(lambda: self.output().count("waits to join") >= 3 and "stands by" in self.output(), "the start")

    def test_by_the_command(self) -> None:
        self.check(STOP)

    def test_at_a_checkpoint(self) -> None:
        self.check(AT_CHECKPOINT)

    def test_by_the_stop_signal(self) -> None:
        self.check(STOP_SIGNAL)

    def test_by_sigterm(self) -> None:
        self.check(SIGTERM)

    def test_by_sigint(self) -> None:
        self.check(SIGINT)


class StoppedWhileItRuns(TogetherTest):
    def reach(self, at: int) -> None:
        self.stop_saving()

    def test_by_the_command(self) -> None:
        self.check(STOP)

    def test_at_a_checkpoint(self) -> None:
        self.check(AT_CHECKPOINT)

    def test_by_the_stop_signal(self) -> None:
        self.check(STOP_SIGNAL)

    def test_by_sigterm(self) -> None:
        self.check(SIGTERM)

    def test_by_sigint(self) -> None:
        self.check(SIGINT)


class StoppedWhileAnAttemptFails(TogetherTest):
    def reach(self, at: int) -> None:
        self.stop_saving()
        self.steer("no-exit")
        self.steer("abort", 3)
        self.machines[0].must_say("to end (--grace-period)")

    def test_by_the_command(self) -> None:
        self.check(STOP)

    def test_at_a_checkpoint(self) -> None:
        self.check(AT_CHECKPOINT)

    def test_by_the_stop_signal(self) -> None:
        self.check(STOP_SIGNAL)

    def test_by_sigterm(self) -> None:
        self.check(SIGTERM)

    def test_by_sigint(self) -> None:
        self.check(SIGINT)


class StoppedWhileRanksFinish(TogetherTest):
    has_made_last_call = True

    def reach(self, at: int) -> None:
        self.steer("no-exit")
        self.steer("finish")
        wait_until(lambda: self.output().count("has made its last call") == 2, "the last call")

    def test_by_the_command(self) -> None:
        self.check(STOP)

    def test_at_a_checkpoint(self) -> None:
        self.check(AT_CHECKPOINT)

    def test_by_the_stop_signal(self) -> None:
        self.check(STOP_SIGNAL)

    def test_by_sigterm(self) -> None:
        self.check(SIGTERM)

    def test_by_sigint(self) -> None:
        self.check(SIGINT)


if __name__ == "__main__":
    main()
