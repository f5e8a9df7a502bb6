"""A run's folder is away for a while, or a machine has missed how the run ended."""

import contextlib
import shutil
import signal
from pathlib import Path

from harness import CannotRun, known_issue, main, symptom
from machine_room import send
from network.sites_test import Site
from steered_run import STOPPED
from troubled_run import TroubledRun

PROMISED_SECONDS = 20


class ASharedFolderThatIsBrieflyAway(TroubledRun):
    def take_it_away_between_attempts(self, hosts: int) -> None:
        self.plan(hosts, columns=2, shared=True)
        self.under_way()
        self.stop_saving()
        confirmed = self.last("confirmed")
        unmounted = self.disk(0).rename(self.folder / "unmounted")
        self.steer("abort", 3)
        waits = "none here has the run's record"
        self.wait_for(lambda: all(waits in it.output() for it in self.machines.values()),
                      unless="gridcast: there is no record.*")
        shutil.rmtree(self.disk(0), ignore_errors=True)
        unmounted.rename(self.disk(0))
        self.allow("no-saves")
        self.assert_goes_on(unless=r"\] .*refused.*")
        self.assertEqual(self.last("restored"), confirmed)

    def test_is_awaited_by_one_machine(self) -> None:
        self.take_it_away_between_attempts(1)

    def test_is_awaited_by_three_machines(self) -> None:
        self.take_it_away_between_attempts(3)


class AMachineThatMissedTheEnd(TroubledRun, Site):
    """journal/bugs/machine-away-at-the-end-waits-for-ever.md"""

    def go_on_without_it(self) -> None:
        self.plan(4, "--spares", 1)
        self.under_way()
        self.cut_power(1)
        self.must_go_on()

    def end_what_the_services_left(self) -> None:
        """As systemd does. Only this test's processes have its temporary folders."""
        for variables in (it / "environ" for it in Path("/proc").iterdir() if it.name.isdigit()):
            with contextlib.suppress(OSError):
                is_messenger = variables.with_name("cmdline").read_bytes() == b"gridcast\0messenger\0"
                if is_messenger and f"TMPDIR={self.folder}/".encode() in variables.read_bytes():
                    send([int(variables.parent.name)], signal.SIGKILL)

    def assert_hears_of_it(self) -> None:
        late = self.start(1)
        self.assertIsNotNone(late.exit_code(PROMISED_SECONDS), late.output())

    def assert_service_tells_of_a_stop(self, teller: int) -> None:
        """It leaves once it has heard, maybe before a second teller has called. So each is tried alone."""
        self.entries = {at: ["sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "sh"] for at in range(4)}
        self.go_on_without_it()
        self.assertIsNotNone(self.on(0, "stop").exit_code())
        for machine in self.machines.values():
            self.assertTrue(machine.says(f"to tell {self.host(1)}"), machine.output())
        self.end_what_the_services_left()
        self.assertEqual([machine.exit_code(0) for machine in self.machines.values()], [None] * 3)
        self.cut_power(*self.machines.keys() - {teller})
        self.assert_hears_of_it()
        self.assert_all_end(STOPPED, teller, 1)

    def test_hears_of_a_stop_under_systemd(self) -> None:
        self.assert_service_tells_of_a_stop(0)

    def test_hears_of_a_stop_from_the_service_of_a_host_that_was_not_asked(self) -> None:
        self.assert_service_tells_of_a_stop(2)

    def test_hears_of_a_stop_from_the_service_of_the_spares_host(self) -> None:
        self.assert_service_tells_of_a_stop(3)

    @known_issue(
        "stop or signal",
        trigger="A machine is away when its named run ends, and returns with an empty folder.",
        effect="It waits for the others for ever.",
        way_round="Stop it.",
    )
    def test_hears_of_it_with_an_empty_folder(self) -> None:
        self.go_on_without_it()
        self.steer("finish")
        for machine in self.machines.values():
            self.must_end(machine)
        shutil.rmtree(self.disk(1))
        with symptom("^unexpectedly None"):
            self.assert_hears_of_it()

    @known_issue(
        "delay",
        trigger="A machine is cut off as a `gridcast run` ends on the others.",
        effect="It waits for `isolation-timeout`.",
        way_round="Stop it, or set a shorter timeout.",
    )
    def test_hears_of_it_in_a_run_with_no_name(self) -> None:
        self.network = "10.0.0"
        sides = [self.enclosure("-n", "ip link set lo up").pid for _ in range(2)]
        self.entries = {at: ["nsenter", "-t", sides[at == 1], "-n"] for at in range(4)}
        self.succeed(*self.entries[0], "ip", "link", "add", "eth0", "type", "veth", "peer", "eth0", "netns", sides[1])
        for at, entry in self.entries.items():
            self.succeed(*entry, "sh", "-c", f"ip address add {self.host(at)}/24 dev eth0 && ip link set eth0 up")
        self.plan(4, "--spares", 1)
        self.under_way("run")
        self.succeed(*self.entries[1], "ip", "link", "set", "eth0", "down")
        self.must_go_on()
        self.steer("finish")
        for at in 0, 2, 3:
            self.machines[at].exit_code()
        self.succeed(*self.entries[1], "ip", "link", "set", "eth0", "up")
        with symptom("^unexpectedly None"):
            self.assertIsNotNone(self.machines[1].exit_code(PROMISED_SECONDS))


class ARunWithNoName(TroubledRun):
    # journal/bugs/a-later-restore-cannot-read-an-idle-disk.md
    @known_issue(
        "stranded run",
        trigger="Under `gridcast run`, a rank and its partner die together, and their machines are left with no ranks.",
        effect="No rank can read their disks, so the restore is refused.",
        way_round="Give the same command again, or use a named run.",
    )
    def test_restores_from_machines_that_have_lost_their_ranks(self) -> None:
        self.plan(7, "--spares", 2)
        self.under_way("run")
        self.stop_saving()
        keepers = sorted(self.keepers(2))
        if keepers not in ([1, 2], [2, 3]):
            raise CannotRun(f"without machines {keepers}, the grid is in pieces")
        ranks = [self.process_of(rank) for rank in keepers]
        send(ranks, signal.SIGSTOP)
        send(ranks, signal.SIGKILL)
        self.allow("no-saves")
        with symptom("No other disk has it whole"):
            self.assert_goes_on(unless="refused.*No other disk has it whole")


if __name__ == "__main__":
    main()
