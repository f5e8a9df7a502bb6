"""A bad week for the ocean, as a named run on four machines and a standby, with nobody stepping in.

After each fault the job must print a step within the limit, counted from when it has enough machines, and go on to
confirm new checkpoints on disk. It may never go back past those. Every step that it prints must have the bits of an
undisturbed run, and at the end every machine must exit with 0.
"""
import contextlib
import json
import random
import re
import signal
import time
from collections.abc import Callable

from harness import GRIDCAST, PATIENCE, CannotRun, JobTest
from machine_room import Machine, MachineRoom, send

FAULTS = ["dead_node", "dead_machine", "replacement", "half_reboot", "power_cut", "slow_node", "hung_write",
          "full_disk", "lost_disk", "old_attempt_behind_a_cut", "cut_in_halves", "time_limit",
          "power_cut_in_a_takeover"]
BASIN = "48x48"
JOB = ("--job-name sea --checkpoint-folder disk/sea --grid 4x4 --spares column --hosts sea[0-3] --standby sea4 "
       "--key-file job.key --latency 300us --retire-below 50% --stop-signal USR1").split()


def checkpoint_in(record: bytes) -> tuple[int, ...]:
    """Its stamp, if it has one. See docs/checkpoint-format.md."""
    numbers = [sum((byte & 127) << 7 * at for at, byte in enumerate(digits))
               for digits in re.findall(rb"[\x80-\xff]*[\x00-\x7f]", record[48:])]
    return tuple(numbers[5:8]) if numbers[4:5] == [1] else ()


class Week:
    """The links' latency keeps the ocean from finishing before its faults do."""

    def __init__(self, test: JobTest, seed: int, faults: list[str], limit: float = PATIENCE,
                 steps_for_a_fault: int = 400) -> None:
        self.test, self.dice, self.limit = test, random.Random(seed), limit
        self.faults = self.dice.sample(faults, len(faults))
        self.steps = steps_for_a_fault * len(faults)
        self.ocean = [test.built("examples/ocean_model"), "pictures", self.steps, BASIN]
        self.room = MachineRoom(test, [f"sea{at}" for at in range(5)], [GRIDCAST, "resume", *JOB, "--", *self.ocean])
        self.began = time.monotonic()
        self.story: list[str] = []
        self.lines_read: dict[int, int] = {}  # By service.
        self.calm: dict[int, str] = {}  # Each step's line in the undisturbed run.
        self.step = 0
        self.safe_step = 0  # It is confirmed on disk.
        self.quiet_since: float | None = None  # None while there are too few machines.
        self.longest_wait = 0.0
        self.waits: dict[str, float] = {}  # That, by fault.
        self.may_end = False
        self.filling: Callable[[], None] | None = None

    def tell(self, news: str) -> None:
        self.story.append(f"{time.monotonic() - self.began:7.1f} {news}")

    def read(self, line: str) -> None:
        if found := re.search(r"\] (step (\d+): .*)", line):
            self.step = int(found[2])
            self.test.assertEqual(found[1], self.calm[self.step])
            if self.quiet_since:
                self.quiet_since = time.monotonic()
        elif found := re.search(r"starting from step (\d+)", line):
            self.step = int(found[1])
            self.test.assertGreaterEqual(self.step, self.safe_step, "it went back past a checkpoint on disk")

    def look(self) -> None:
        if self.filling:
            self.filling()
        for machine in self.room.machines:
            machine.supervise()
        for at, (name, service) in enumerate(self.room.services):
            lines = service.output().split("\n")[:-1]
            for line in lines[self.lines_read.get(at, 0):]:
                self.tell(f"{name}: {line}")
                self.read(line)
            self.lines_read[at] = len(lines)
        if self.step == self.steps:
            if len(self.waits) < len(self.faults):
                raise CannotRun("the ocean finished before its faults")
            return
        for machine in self.room.with_power():
            self.test.assertTrue(self.may_end or machine.exit_code is None,
                                 f"{machine.name} has ended for good, with {machine.exit_code}")
        if self.quiet_since:
            self.longest_wait = max(self.longest_wait, time.monotonic() - self.quiet_since)
            self.test.assertLess(self.longest_wait, self.limit, "it has enough machines, and does not compute")

    def until(self, what: str, condition: Callable[[], object]) -> None:
        latest = time.monotonic() + min(PATIENCE, 3 * self.limit)
        while not condition():
            self.test.assertTrue(time.monotonic() < latest, f"it never came to {what}")
            time.sleep(0.05)
            self.look()

    def let_pass(self, least: float, most: float) -> None:
        end = time.monotonic() + self.dice.uniform(least, most)
        self.until("the time", lambda: time.monotonic() > end)

    def on_disks(self, pattern: str) -> set[str]:
        return {file.stem for it in self.room.with_power() for file in it.path("disk").glob("sea/" + pattern)}

    def recorded_checkpoints(self) -> set[tuple[int, ...]]:
        """Several records name the same one, after a death or while the disks change."""
        found = set()
        for machine in self.room.with_power():
            for record in machine.path("disk").glob("sea/confirmed-*"):
                with contextlib.suppress(FileNotFoundError):
                    found.add(checkpoint_in(record.read_bytes()))
        return found - {()}

    def see_it_recover(self) -> None:
        """Of three new checkpoints, the second is of a later save, and the third shows that it was confirmed."""
        self.quiet_since = since = self.quiet_since or time.monotonic()
        self.until("a step", lambda: self.quiet_since != since)
        step, seen = self.step, self.recorded_checkpoints()
        wanted = len(seen) + 3

        def has_saved() -> bool:
            nonlocal step
            step = min(step, self.step)
            seen.update(self.recorded_checkpoints())
            return len(seen) >= wanted

        self.until("new checkpoints on disk", has_saved)
        self.safe_step = step

    def holders(self) -> list[Machine]:
        return [it for it in self.room.with_power() if it.nodes()]

    def see_all_places_taken(self) -> None:
        self.until("a machine in each place", lambda: len(self.holders()) == 4)

    def cut_power(self, machines: list[Machine]) -> None:
        self.tell("-- no power: " + ", ".join(it.name for it in machines))
        self.room.cut_power(machines)
        self.look()
        if len(machines) > 1:
            self.quiet_since = None

    def boot(self, machines: list[Machine]) -> None:
        for machine in self.dice.sample(machines, len(machines)):
            self.let_pass(0, 1)
            self.tell(f"-- {machine.name} boots")
            machine.boot()

    def repair_the_dead(self) -> None:
        self.boot([it for it in self.room.machines if not it.enclosure])

    def dead_node(self) -> None:
        node, pid = self.dice.choice(sorted(self.dice.choice(self.holders()).nodes().items()))
        self.tell(f"-- node {node} is killed")
        send([pid], signal.SIGKILL)

    def dead_machine(self) -> None:
        """It stays dead through later faults, until one of them needs a fifth machine."""
        self.repair_the_dead()
        self.cut_power([self.dice.choice(self.holders())])

    def replacement(self) -> None:
        """It has another address and an empty disk, and its name means nothing in between."""
        self.repair_the_dead()
        machine = self.dice.choice(self.holders())
        self.cut_power([machine])
        machine.address = ""
        self.room.publish_names()
        self.let_pass(0, 10)
        machine.address = self.room.new_address()
        machine.replace_disk()
        self.room.publish_names()
        self.boot([machine])

    def half_reboot(self) -> None:
        half = self.dice.sample(self.holders(), 2)
        self.cut_power(half)
        self.let_pass(0, 25)
        self.boot(half)

    def power_cut(self, loses_a_disk: bool = False) -> None:
        machines, holders = self.room.with_power(), self.holders()
        if self.dice.random() < 0.7:  # In the middle of a write.
            unlucky = self.dice.choice(holders)
            (unlucky.path("tmp") / "sync-hangs").touch()
            self.until("a write", (unlucky.path("tmp") / "sync-has-hung").exists)
        self.cut_power(machines)
        if loses_a_disk:
            self.dice.choice(holders).replace_disk()
        self.boot(machines)
        if self.dice.random() < 0.5:  # Again, as the next attempt claims the disks or restores.
            claims = self.on_disks("attempt-*")
            self.until("a claim", lambda: self.holders() or self.on_disks("attempt-*") - claims)
            time.sleep(self.dice.uniform(0, 0.3))
            self.cut_power(machines)
            self.boot(machines)

    def power_cut_in_a_takeover(self) -> None:
        """The dead machine returns with the power, and its disk may or may not be newer than the standby's."""
        self.dead_machine()
        self.see_all_places_taken()
        self.let_pass(0, 4)
        self.cut_power(self.room.with_power())
        self.boot(self.room.machines)

    def lost_disk(self) -> None:
        self.power_cut(loses_a_disk=True)

    def slow_node(self) -> None:
        """One that has a rank runs a tenth of the time, for as long as it lives."""
        machine = self.dice.choice(self.holders())
        idle = json.loads(self.room.succeed(*machine.entry(), GRIDCAST, "status", "--json"))["spares"]["left"]
        node, pid = min((node, pid) for node, pid in machine.nodes().items() if node not in idle)
        self.tell(f"-- node {node} is slow")

        def has_retired() -> bool:
            send([pid], signal.SIGSTOP)
            time.sleep(0.45)
            send([pid], signal.SIGCONT)
            return pid not in machine.processes()

        self.until("the slow node's retirement", has_retired)

    def hung_write(self) -> None:
        """Each write to one disk hangs, until the job has got over that."""
        machine = self.dice.choice(self.holders())
        self.tell(f"-- the disk of {machine.name} hangs")
        (machine.path("tmp") / "sync-hangs").touch()
        self.until("a write", (machine.path("tmp") / "sync-has-hung").exists)
        self.see_it_recover()
        for name in "sync-hangs", "sync-has-hung":
            (machine.path("tmp") / name).unlink()

    def full_disk(self) -> None:
        machine = self.dice.choice(self.holders())
        self.tell(f"-- the disk of {machine.name} is full")
        room_left = self.dice.choice([0, 16 << 10])
        told = len(self.story)
        self.filling = lambda: machine.fill_disk(room_left)
        self.until("a failed write", lambda: any("No space left" in line for line in self.story[told:]))
        self.see_it_recover()
        self.filling = None
        (machine.path("disk") / "filler").unlink()

    def old_attempt_behind_a_cut(self) -> None:
        """One machine is cut off, and stands still so as not to give up, while the rest begin another attempt."""
        self.repair_the_dead()
        apart = self.dice.choice(self.holders())
        self.tell(f"-- {apart.name} is cut off")
        apart.plug_into("apart")
        send(apart.processes(), signal.SIGSTOP)
        rest = [it for it in self.room.with_power() if it is not apart]
        self.cut_power(rest)
        self.boot(rest)
        self.see_it_recover()
        self.tell("-- the cut heals")
        apart.plug_into("main")
        send(apart.processes(), signal.SIGCONT)

    def cut_in_halves(self) -> None:
        half = self.dice.sample(self.holders(), 2)
        self.tell("-- cut off: " + ", ".join(it.name for it in half))
        self.quiet_since = None
        for machine in half:
            machine.plug_into("apart")
        self.let_pass(1, 30)
        self.tell("-- the cut heals")
        for machine in half:
            machine.plug_into("main")

    def time_limit(self) -> None:
        """A scheduler ends the job, with a warning or without, and starts it again."""
        self.may_end, self.quiet_since = True, None
        number = self.dice.choice([signal.SIGUSR1, signal.SIGTERM])
        self.tell(f"-- {number.name}")
        machines = self.room.with_power()
        send([it.service.pid for it in machines if it.service], number)
        self.until("the job's end", lambda: all(it.exit_code is not None for it in machines))
        if number == signal.SIGUSR1:
            self.test.assertEqual({it.exit_code for it in machines}, {75})
            self.safe_step = self.step
        for machine in machines:
            machine.start_service()
        self.may_end = False

    def tell_status(self) -> None:
        """From one machine after another, which shows whether the job stands still or crawls."""
        for machine in self.room.with_power():
            with contextlib.suppress(CannotRun):
                self.tell(f"-- status on {machine.name}:\n" + self.room.succeed(*machine.entry(), GRIDCAST, "status"))

    def create(self) -> None:
        self.room.on_switch("ip", "link", "set", "lo", "up")
        calm = self.room.on_switch(GRIDCAST, "run", "--checkpoints", "memory", "--", *self.ocean)
        self.calm = {int(step): line for line, step in re.findall(r"(step (\d+): .*)", calm)}
        first, resume = self.room.machines[0], self.room.command
        self.room.command = [GRIDCAST, "create", *resume[2:]]
        first.boot()
        self.test.assertEnds(first.service)
        self.room.command = resume
        self.room.cut_power([first])

    def play(self) -> None:
        self.create()
        try:
            self.boot(self.room.machines)
            self.see_it_recover()
            for fault in self.faults:
                self.let_pass(0, 2)
                self.tell(f"== {fault}")
                self.longest_wait, self.quiet_since = 0.0, time.monotonic()
                getattr(self, fault)()
                self.quiet_since = self.quiet_since or time.monotonic()
                self.see_all_places_taken()
                self.see_it_recover()
                self.waits[fault] = round(self.longest_wait, 1)
            self.repair_the_dead()
            while (step := self.step) < self.steps:
                self.until("a step", lambda: self.step != step)
            self.until("the end", lambda: all(it.exit_code is not None for it in self.room.machines))
            self.test.assertEqual([it.exit_code for it in self.room.machines], [0] * 5)
        except AssertionError:
            self.tell_status()
            raise
        finally:
            with contextlib.suppress(CannotRun):
                self.room.cut_power(self.room.with_power())
