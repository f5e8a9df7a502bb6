"""Machines that can lose their power, each with a network namespace, a disk and a supervisor of its own.

A disk is ext4 in an image file. What a machine has not synced is still in that file system's cache, and not in the
image. So the image, as it was when the power went, is what a real disk would hold.
"""
import contextlib
import os
import shutil
import signal
import time
from collections.abc import Iterable
from pathlib import Path

from harness import BUILD, CannotRun, JobTest, Process

# As tools/gridcast@.service has them.
RESTART_SECONDS = 10
FINAL_CODES = {0, 2, 75, 143, -signal.SIGTERM}


def descendants(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(OSError):
        children = list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
    return children + [further for child in children for further in descendants(child)]


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Machine:
    def __init__(self, room: "MachineRoom", name: str) -> None:
        self.room, self.name = room, name
        self.image = room.folder / f"{name}.img"
        self.address = room.new_address()
        self.enclosure: Process | None = None  # Holds its namespaces while it has power.
        self.service: Process | None = None
        self.exit_code: int | None = None  # With which the service has ended for good.
        self.restart_at: float | None = None
        self.cable = ""
        self.replace_disk()

    def replace_disk(self) -> None:
        self.image.unlink(missing_ok=True)
        self.room.on_switch("mkfs.ext4", "-q", "-m", "0", self.image, "16M")

    def entry(self) -> list[object]:
        """The words that run a command on it."""
        if not self.enclosure:
            raise CannotRun(f"{self.name} has no power")
        return ["nsenter", "-t", self.enclosure.pid, "-n", "-m", "-w"]

    def path(self, name: str) -> Path:
        """Where this process finds the machine's `disk` or `tmp`."""
        return Path(f"/proc/{self.entry()[2]}/cwd") / name

    def boot(self) -> None:
        self.enclosure = self.room.enclose(
            "-nm", f"mount -o loop,commit=600 {self.image} disk && mount -t tmpfs tmp tmp && "
            "mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && ip link set lo up")
        self.cable = f"cable{self.enclosure.pid}"
        card = f"02:00:00:00:00:{int(self.address.split('.')[-1]):02x}"
        self.room.on_switch("ip", "link", "add", self.cable, "up", "master", "main", "type", "veth",
                            "peer", "eth0", "address", card, "netns", self.enclosure.pid)
        self.room.succeed(*self.entry(), "sh", "-c",
                          f"ip address add {self.address}/24 dev eth0 && ip link set eth0 up")
        self.start_service()

    def start_service(self) -> None:
        self.exit_code = self.restart_at = None
        self.service = self.room.test.spawn(*self.entry(), *self.room.command, variables={
            "TMPDIR": str(self.room.folder / "tmp"), "LD_PRELOAD": str(BUILD / "tests/jobs/libsync_hangs.so")})
        self.room.services.append((self.name, self.service))

    def supervise(self) -> None:
        if self.restart_at and time.monotonic() > self.restart_at:
            self.start_service()
        if not self.service or (code := self.service.popen.poll()) is None:
            return
        self.service = None
        if code in FINAL_CODES:
            self.exit_code = code
        else:
            self.restart_at = time.monotonic() + RESTART_SECONDS

    def processes(self) -> list[int]:
        if not self.service or self.service.popen.returncode is not None:  # Its id may be another's by now.
            return []
        return [self.service.pid, *descendants(self.service.pid)]

    def nodes(self) -> dict[int, int]:
        """The process id of each that runs here, with one rank a node."""
        found = {}
        for pid in self.processes():
            with contextlib.suppress(OSError):
                for variable in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
                    if variable.startswith(b"GRIDCAST_PROCESS="):
                        found[int(variable.partition(b"=")[2])] = pid
        return found

    def plug_into(self, switch: str) -> None:
        """`main`, or `apart`."""
        self.room.on_switch("ip", "link", "set", self.cable, "master", switch)

    def fill_disk(self, but_for: int) -> None:
        with contextlib.suppress(OSError), open(self.path("disk") / "filler", "ab", buffering=0) as filler:
            filler.write(bytes(max(0, shutil.disk_usage(self.path("disk")).free - but_for)))

    def lose_cache_and_processes(self) -> None:
        kept = self.image.read_bytes()
        while kept != (again := self.image.read_bytes()):  # A write may have been under way.
            kept = again
        self.image.unlink()
        self.image.write_bytes(kept)
        send(self.processes(), signal.SIGKILL)
        for process in self.service, self.enclosure:
            if process:
                process.end()
        self.service = self.enclosure = self.restart_at = None


class MachineRoom:
    """`command` is each machine's service."""

    def __init__(self, test: JobTest, names: list[str], command: list[object]) -> None:
        self.test, self.folder, self.command = test, test.folder, command
        self.services: list[tuple[str, Process]] = []  # All that were ever started.
        self.addresses_given = 0
        if not all(map(shutil.which, ["ip", "mkfs.ext4"])) or not os.access("/dev/loop-control", os.W_OK):
            test.skipTest("it needs root, loop devices, ip and mkfs.ext4")
        self.switch = self.enclose("-n", "ip link add main up type bridge && ip link add apart up type bridge")
        for name in "disk", "tmp":
            (self.folder / name).mkdir()
        (self.folder / "nsswitch.conf").write_text("hosts: files\n")
        self.machines = [Machine(self, name) for name in names]
        self.publish_names()

    def new_address(self) -> str:
        self.addresses_given += 1
        return f"10.0.0.{self.addresses_given}"

    def publish_names(self) -> None:
        (self.folder / "hosts").write_text("".join(f"{it.address} {it.name}\n" for it in self.machines if it.address))

    def enclose(self, kinds: str, setup: str) -> Process:
        holder: Process = self.test.spawn("setpriv", "--pdeathsig", "KILL", "unshare", kinds, "sh", "-c",
                                          f"{setup} && echo ready && exec sleep infinity")
        holder.must_say("ready")
        return holder

    def succeed(self, *words: object) -> str:
        command = self.test.spawn(*words, variables={"TMPDIR": str(self.folder / "tmp")})
        if command.exit_code() != 0:
            raise CannotRun(f"{words} said: {command.output()}")
        return str(command.output())

    def on_switch(self, *words: object) -> str:
        return self.succeed("nsenter", "-t", self.switch.pid, "-n", *words)

    def with_power(self) -> list[Machine]:
        return [it for it in self.machines if it.enclosure]

    def cut_power(self, machines: list[Machine]) -> None:
        """They fall silent: no connection is closed."""
        send([pid for it in machines for pid in it.processes()], signal.SIGSTOP)
        for machine in machines:
            self.on_switch("ip", "link", "delete", machine.cable)
        for machine in machines:
            machine.lose_cache_and_processes()
