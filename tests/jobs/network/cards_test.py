"""Cards and their addresses come and go, on a ring of three machines that also have an office network."""

import os
import re
import signal

from harness import GRIDCAST, PATIENCE, Process, main, unsanitized, wait_until, within
from mpi.mpi_runs_test import bits
from sites_test import Site


class CardsThatComeAndGo(Site):
    def wire(self, form: str) -> None:
        """`form` makes an address from a cable's number, its end and that end's card."""
        self.form = form
        switch, *self.pids = (self.enclosure("-n", "ip link set lo up").pid for _ in range(4))
        self.succeed("nsenter", "-t", switch, "-n", "ip", "link", "add", "switch", "up", "type", "bridge")
        for at, pid in enumerate(self.pids):
            self.succeed("nsenter", "-t", switch, "-n", *f"ip link add port{at} master switch up type veth "
                         f"peer name office netns {pid}".split())
            self.inside(at, f"ip address add 10.77.0.{at + 1}/24 dev office; ip link set office up")
        (self.folder / "wiring").write_text("".join(
            f"10.77.0.{at + 1}:9000 east=[{self.address(at, 'east')}]:9000 west=[{self.address(at, 'west')}]:9000\n"
            for at in range(3)))

    def address(self, at: int, card: str) -> str:
        return self.form.format(cable=at, end=1, card=card) if card == "east" else \
            self.form.format(cable=(at - 1) % 3, end=2, card=card)

    def inside(self, at: int, script: str) -> None:
        self.succeed("nsenter", "-t", self.pids[at], "-n", "sh", "-ec", script)

    def plug(self, *cables: int) -> None:
        for at in cables:
            beyond = (at + 1) % 3
            self.inside(at, f"ip link add east type veth peer name west netns {self.pids[beyond]}")
            for machine, card in (at, "east"), (beyond, "west"):
                address = self.address(machine, card).partition("%")[0] + ("/64 nodad" if ":" in self.form else "/24")
                self.inside(machine, f"ip address add {address} dev {card}; ip link set {card} up")

    def on(self, at: int, verb: str, *flags: object) -> Process:
        (self.folder / f"tmp-{at}").mkdir(exist_ok=True)
        return self.spawn("nsenter", "-t", self.pids[at], "-n", GRIDCAST, verb, *flags,
                          variables={"TMPDIR": str(self.folder / f"tmp-{at}")})

    def start(self) -> None:
        def words(at: int) -> list[object]:
            return ["--job-name", "sea", "--checkpoint-folder", f"disk-{at}", "--grid", "1x3", "--wiring", "wiring",
                    "--key-file", self.key, "--", self.program("steered")]

        self.assertEnds(self.on(0, "create", *words(0)))
        self.launchers = [self.on(at, "resume", *words(at)) for at in range(3)]

    def assert_goes_on(self) -> None:
        goal = self.launchers[0].output().count("] confirmed") + 3
        self.assertTrue(within(PATIENCE, lambda: self.launchers[0].output().count("] confirmed") >= goal))

    def check_that_a_cable_may_come_late(self, form: str) -> None:
        self.wire(form)
        self.plug(0, 1)
        self.start()
        self.assert_goes_on()
        self.plug(2)
        self.inside(0, "ip link delete east")
        self.assert_goes_on()

    def test_a_cable_may_come_after_the_start(self) -> None:
        self.check_that_a_cable_may_come_late("10.78.{cable}.{end}")

    def test_a_cable_may_have_only_link_local_addresses(self) -> None:
        self.check_that_a_cable_may_come_late("fe80::{cable}:{end}%{card}")

    def test_a_link_local_address_without_its_card_is_refused(self) -> None:
        (self.folder / "wiring").write_text("127.0.0.1:9000 east=[fe80::1]:9000\n127.0.0.1:9001\n")
        self.assertIn("needs its card", self.assertEnds(self.launch("--grid", "1x2", "--wiring", "wiring", "true"), 2))

    def test_a_run_needs_no_office_network_to_see_its_nodes_or_to_restart_one(self) -> None:
        self.wire("10.78.{cable}.{end}")
        self.plug(0, 1, 2)
        self.start()
        self.assert_goes_on()
        for at in range(3):
            self.inside(at, "ip link set office down; ip address flush dev office")
        status = self.on(1, "status", "--run")
        self.assertEnds(status)
        lives = re.compile(r"\[1\] restored \d+ in process (\d+)\n")
        wait_until(lambda: lives.search(self.launchers[1].output()), "rank 1")
        os.kill(int(lives.findall(self.launchers[1].output())[-1]), signal.SIGKILL)
        self.assertTrue(within(PATIENCE, lambda: len(lives.findall(self.launchers[1].output())) > 1))
        self.assert_goes_on()
        self.assertNotIn("attempt 2", self.launchers[0].output())

    @unsanitized
    def test_an_mpi_program_needs_no_route_between_its_ranks(self) -> None:
        """With the office down and a cable out, ranks 0 and 1 have only machine 2 between them, which routes no IP."""
        def saves() -> int:
            return len(list(self.folder.glob("restart-*-0")))

        self.wire("10.78.{cable}.{end}")
        self.plug(0, 1, 2)
        jobs = [self.on(at, "run", "--mpi", "openmpi", "--grid", "1x3", "--wiring", "wiring", "--key-file", self.key,
                        "--", self.built("tests/restarting_model_openmpi")) for at in range(3)]
        wait_until(saves, "the first restart files")
        for at in range(3):
            self.inside(at, "ip link set office down")
        self.inside(0, "ip link delete east")
        goal = saves() + 3
        self.assertTrue(within(PATIENCE, lambda: saves() >= goal))
        for at in range(3):
            self.inside(at, "ip link set office up")
        (self.folder / "next-end").write_text("1")
        (self.folder / "next-end").rename(self.folder / "end")
        output = "".join(map(self.assertEnds, jobs))
        self.assertIn(bits(int(re.findall(r"step (\d+) has", output)[0]), 3), output)


if __name__ == "__main__":
    main()
