"""A named run with spares meets two faults in turn, and has all its machines back between them.

With nobody stepping in, every `resume` must end with 0. Each step must have the bits of a run without faults, and no
restore may go back past a step that any rank has had confirmed. tools/fault-pairs plays all pairs.
"""
import contextlib
import itertools
import os
import random
import re
import time
from collections.abc import Callable
from typing import NamedTuple

from harness import GRIDCAST, PATIENCE, CannotRun, JobTest
from machine_room import Machine, MachineRoom

# Each machine has a row. In the first two, the last machine has only spares. In the others, each has one.
LAYOUTS = {"three": (3, 2, "2"), "five": (5, 2, "2"), "three-even": (3, 3, "column"), "five-even": (5, 3, "column")}
FAULTS = ["reboot", "new_disk", "full_disk", "cut", "power_cut"]
NEWS = re.compile(r"\[(\d+)\] (restored|confirmed) (\d+) with (\d+) at (\d+)")


class News(NamedTuple):
    time: int
    kind: str
    rank: int
    step: int
    checksum: str


def news_in(text: str) -> list[News]:
    return [News(int(at), kind, int(rank), int(step), bits) for rank, kind, step, bits, at in NEWS.findall(text)]


def all_cases() -> list[str]:
    """Each is LAYOUT/OUTAGE/FAULT@MACHINE/FAULT@MACHINE. A power cut strikes all machines.

    A `brief` outage ends after a random time, and a `lasting` one only once the run has gone on without that machine.
    """
    cases = []
    for layout, outage, first, second in itertools.product(LAYOUTS, ["brief", "lasting"], FAULTS, FAULTS):
        last = LAYOUTS[layout][0] - 1
        for machines in (0, 0), (0, 1), (1, last), (last, 0), (last, last):
            faults = [it if it == "power_cut" else f"{it}@{at}" for it, at in zip((first, second), machines)]
            cases.append("/".join([layout, outage, *faults]))
    return list(dict.fromkeys(cases))


class FaultPair:
    def __init__(self, test: JobTest, case: str, seed: int = 0, limit: float = PATIENCE, unless: str = "") -> None:
        """No wait may take over `limit` seconds. A line that matches `unless` fails the case without that wait."""
        self.test, self.limit, self.unless = test, limit, unless
        self.dice = random.Random(f"{seed} {case}")
        layout, self.outage, *self.faults = case.split("/")
        rows, self.columns, spares = LAYOUTS[layout]
        self.shape = ["--grid", f"{rows}x{self.columns}", "--spares", spares]
        self.program = test.program("mixes_and_flushes")
        self.room = MachineRoom(test, [f"sea{at}" for at in range(rows)], [
            GRIDCAST, "create", "--job-name", "sea", "--checkpoint-folder", "disk/sea", *self.shape,
            "--hosts", f"sea[0-{rows - 1}]", "--key-file", "job.key", "--", self.program])
        self.began = time.monotonic()
        self.story: list[str] = []
        self.lines_read: dict[int, int] = {}  # By service.
        self.news: list[News] = []
        self.full: Machine | None = None
        self.may_end = False

    def tell(self, line: str) -> None:
        self.story.append(f"{time.monotonic() - self.began:6.1f} {line}")

    def step(self) -> int:
        return max((it.step for it in self.news), default=0)

    def look(self) -> None:
        if self.full:
            self.full.fill_disk(0)
        for at, (name, service) in enumerate(self.room.services):
            lines = service.output().split("\n")[:-1]
            for line in lines[self.lines_read.get(at, 0):]:
                self.news += news_in(line)
                if not re.match(r"\[[1-9]\d*\] confirmed", line):
                    self.tell(f"{name}: {line}")
                self.test.assertFalse(self.unless and re.search(self.unless, line), line)
            self.lines_read[at] = len(lines)
        for machine in self.room.with_power():
            allowed = [None, 0] if self.may_end else [None]
            self.test.assertIn(machine.service.exit_code(0), allowed, f"`resume` has ended on {machine.name}")

    def until(self, what: str, condition: Callable[[], object]) -> None:
        latest = time.monotonic() + self.limit
        while not condition():
            self.test.assertTrue(time.monotonic() < latest, f"it never came to {what}")
            time.sleep(0.05)
            self.look()
        self.look()

    def let_pass(self, most: float) -> None:
        end = time.monotonic() + self.dice.uniform(0, most)
        self.until("the time", lambda: time.monotonic() > end)

    def see_it_go_on(self, when: str) -> None:
        """By the ranks' own times, so that late lines do not pass for progress."""
        now = time.monotonic_ns()
        self.until(f"new checkpoints {when}",
                   lambda: len({it.step for it in self.news if it.time > now and it.kind == "confirmed"}) >= 3)

    def is_whole(self) -> bool:
        with contextlib.suppress(CannotRun):
            status = self.room.succeed(*self.room.machines[0].entry(), GRIDCAST, "status")
            nodes = len(self.room.machines) * self.columns
            if re.search(rf"Answers +{nodes} nodes", status) and "without" not in status:
                return True
        time.sleep(0.3)
        return False

    def see_it_recover(self, when: str) -> None:
        self.see_it_go_on(when)
        self.until(f"a map with all nodes {when}", self.is_whole)
        self.see_it_go_on(when)

    def sit_out(self, machine: Machine) -> None:
        if self.outage == "brief":
            self.let_pass(8)
        else:
            self.see_it_go_on(f"without {machine.name}")

    def reboot(self, machine: Machine) -> None:
        self.room.cut_power([machine])
        self.sit_out(machine)
        machine.boot()

    def new_disk(self, machine: Machine) -> None:
        self.room.cut_power([machine])
        self.sit_out(machine)
        machine.replace_disk()
        machine.boot()

    def full_disk(self, machine: Machine) -> None:
        self.full = machine
        self.look()
        self.sit_out(machine)
        self.full = None
        (machine.path("disk") / "filler").unlink()
        folder = os.open(machine.path("disk"), os.O_RDONLY)
        os.fsync(folder)  # Or a power cut would bring the filler back.
        os.close(folder)

    def cut(self, machine: Machine) -> None:
        machine.plug_into("apart")
        self.sit_out(machine)
        machine.plug_into("main")

    def power_cut(self) -> None:
        self.room.cut_power(self.room.machines)
        for machine in self.dice.sample(self.room.machines, len(self.room.machines)):
            self.let_pass(1)
            machine.boot()

    def create(self) -> None:
        first = self.room.machines[0]
        first.boot()
        if first.service.exit_code() != 0:
            raise CannotRun(first.service.output())
        self.room.command[1] = "resume"
        first.start_service()
        for machine in self.room.machines[1:]:
            machine.boot()

    def end_at(self, step: int) -> None:
        self.may_end = True
        (self.test.folder / "draft").write_text(str(step))
        (self.test.folder / "draft").rename(self.test.folder / "last-step")

    def judge(self) -> None:
        last = self.step()
        self.end_at(last)
        self.room.on_switch("ip", "link", "set", "lo", "up")
        calm = news_in(self.room.on_switch(GRIDCAST, "run", *self.shape, "--checkpoints", "memory", "--", self.program))
        checksums = {(it.rank, it.step): it.checksum for it in calm}
        confirmed = 0
        for it in sorted(self.news):
            self.test.assertEqual(it.checksum, checksums[it.rank, it.step], f"wrong bits: {it}")
            if it.kind == "restored":
                self.test.assertGreaterEqual(it.step, confirmed, f"it went back past a checkpoint on disk: {it}")
            else:
                confirmed = max(confirmed, it.step)
        self.test.assertEqual(*({it.rank for it in run if it.step == last} for run in (self.news, calm)))

    def play(self) -> None:
        try:
            self.create()
            self.see_it_recover("at the start")
            for fault in self.faults:
                self.tell(f"== {fault}")
                kind, *numbers = fault.split("@")
                getattr(self, kind)(*(self.room.machines[int(number)] for number in numbers))
                self.tell("== it is over")
                self.see_it_recover(f"after {fault}")
            last = self.step() + 3
            self.end_at(last)
            self.until("the end", lambda: all(it.service.exit_code(0) is not None for it in self.room.machines))
            self.test.assertGreaterEqual(self.step(), last, "it has ended early")
            self.judge()
        finally:
            with contextlib.suppress(CannotRun):
                self.room.cut_power(self.room.with_power())
