"""Stands in for `gridcast run`: starts each rank by hand, and leaves link faults to the kernel.

usage: unshare -rnm python3 by_hand.py FOLDER GRIDCAST run FLAG... -- PROGRAM...

FOLDER/by-hand.json holds a Plan. FOLDER/events gets what the launcher would have logged.
"""

import contextlib
import dataclasses
import json
import os
import random
import re
import sched
import signal
import subprocess
import sys
import time
from pathlib import Path

import disks
from kernel_links import SIDES, Fault, KernelLinks
from slow_reader import SlowReader

DIES_WITH_US = ["setpriv", "--pdeathsig=KILL"]


@dataclasses.dataclass
class Plan:
    # The launcher's kinds, and `lose` (a share of packets), `slow_port` and `hogs`.
    faults: list[Fault]
    # These are timed from the moment at which the first rank begins to leave.
    last_faults: list[Fault] = dataclasses.field(default_factory=list)
    shaped: bool = False  # Healthy links and ports are held to `bandwidth` too.
    queue_bytes: int = 250_000
    blocked_log: bool = False
    one_core: bool = False


def seconds(milliseconds: str) -> float:
    return int(milliseconds.removesuffix("ms")) / 1000


def wiring(settings: dict[str, str]) -> dict[tuple[int, int], int]:
    from job import Scenario  # Which imports this file.

    rows, columns = map(int, settings["grid"].split("x"))
    grid = Scenario("", rows, columns, wrap=settings["wrap"] == "true")
    return {
        (node, side): other
        for node in range(rows * columns)
        for side, step in enumerate(SIDES.values())
        if (other := grid.neighbour(node, step)) is not None
    }


class Job:
    def __init__(self, folder: Path, settings: dict[str, str], program: list[str]) -> None:
        self.folder, self.settings, self.program = folder, settings, program
        self.plan = Plan(**json.loads((folder / "by-hand.json").read_text()))
        self.events = open(settings.pop("event-log"), "w", buffering=1)
        self.restarts = int(settings.pop("restarts"))
        settings.pop("faults", None)
        mbit = int(settings["bandwidth"].removesuffix("Mbit/s"))
        self.links = KernelLinks(wiring(settings), mbit, self.plan.shaped, self.plan.queue_bytes)
        (folder / "addresses").write_text(self.links.addresses())
        (folder / "key").touch(0o600)
        (folder / "key").write_bytes(os.urandom(32))
        settings.update({"addresses": f"{folder}/addresses", "key-file": f"{folder}/key"})
        self.per_node = int(settings["ranks-per-node"])
        self.reader = SlowReader() if self.plan.blocked_log else None
        self.timers, self.dice = sched.scheduler(), random.Random(folder.name)
        self.running: dict[int, subprocess.Popen[bytes]] = {}  # By rank, as are the codes.
        self.codes: dict[int, int] = {}
        self.starts: dict[int, int] = {}  # By node: the number of its last.
        self.started_at: dict[int, int] = {}
        self.troubles: list[Fault] = []
        self.lost_founders: set[int] = set()  # Nodes that were killed before the run had a name.
        self.start_has_failed = False

    def log(self, event: str, **fields: object) -> None:
        print(
            json.dumps({"time_ns": time.monotonic_ns(), "event": event, **fields}), file=self.events
        )

    def log_rank(self, event: str, rank: int, **fields: object) -> None:
        node, pid = rank // self.per_node, self.running[rank].pid
        self.log(event, process=rank, node=node, start=self.starts[node], pid=pid, **fields)

    def ranks_of(self, nodes: list[int]) -> list[int]:
        return [rank for rank in self.running if rank // self.per_node in nodes]

    def send(self, nodes: list[int], number: int) -> None:
        for rank in self.ranks_of(nodes):
            self.running[rank].send_signal(number)

    def knows_its_run(self) -> bool:
        """From then on, each process that is started names it."""
        for file in () if "rejoin" in self.settings else self.folder.glob("state/node-*/run"):
            if run := file.read_text().strip():
                self.settings["rejoin"] = run
        return "rejoin" in self.settings

    def start(self, node: int, disk: str = "kept") -> None:
        if self.ranks_of([node]):
            return
        if node in self.starts:
            self.knows_its_run()
        disks.prepare(self.folder, node, disk, self.dice)
        self.starts[node] = self.starts.get(node, -1) + 1
        self.started_at[node] = time.monotonic_ns()
        numbered_by = "process" if "spares" in self.settings else "rank"
        for place in self.dice.sample(range(self.per_node), self.per_node):
            rank = node * self.per_node + place
            environment = {
                "GRIDCAST_" + name.upper().replace("-", "_"): value
                for name, value in {**self.settings, numbered_by: str(rank)}.items()
            }
            self.running[rank] = subprocess.Popen(
                DIES_WITH_US + self.program,
                env={**os.environ, **environment},
                stderr=self.reader.pipe if self.reader else None,
            )
            self.log_rank("start", rank)

    def has_joined(self, rank: int, pid: int) -> bool:
        """Since its node was last started, or far enough for its leader to hold its memory."""
        for other in self.ranks_of([rank // self.per_node]):
            with contextlib.suppress(OSError):  # client/footprint.cpp gives that name.
                if f"-of-{pid}." in Path(f"/proc/{self.running[other].pid}/maps").read_text():
                    return True
        record = b"".join(path.read_bytes() for path in self.folder.glob(f"{rank}.*.jsonl"))
        times = re.findall(rb'"joined","time":(\d+)', record)
        return any(int(each) > self.started_at[rank // self.per_node] for each in times)

    def reap(self, rank: int, expected: bool) -> None:
        code = self.running[rank].wait()
        how: dict[str, object] = {"code": max(code, 0), "signal": max(-code, 0)}
        if code == -signal.SIGKILL and not self.knows_its_run():
            how["early"] = "founder"
            self.lost_founders.add(rank // self.per_node)
        elif code == -signal.SIGKILL and not (expected or self.has_joined(rank, self.running[rank].pid)):
            how["early"] = "rank"
        self.log_rank("end", rank, **how, expected=expected)
        self.codes[rank] = 0 if expected else code if code >= 0 else 128 - code
        del self.running[rank]
        node = rank // self.per_node
        self.start_has_failed |= code == 1 and bool(self.lost_founders) and not self.knows_its_run()
        if self.start_has_failed:
            return
        if not (expected or self.ranks_of([node]) or (self.folder / "leaving").exists()):
            if self.starts[node] < self.restarts:
                delay = self.dice.choice((0, 0, 0.002, 0.02, 0.3, 1, 4))
                self.timers.enter(delay, 0, self.start, (node, self.dice.choice(disks.KINDS)))

    def strike(self, fault: Fault) -> None:
        kind, nodes, links = fault["kind"], fault.get("nodes", []), fault.get("links", [])
        lasts = seconds(fault.get("duration", "0ms"))
        self.log(kind, nodes=nodes, links=links, duration_ns=lasts * 1e9)
        if kind in ("kill", "restart"):
            self.send(nodes, signal.SIGKILL)
            for rank in self.ranks_of(nodes):
                self.reap(rank, expected=True)
            for node in nodes if kind == "restart" else ():
                self.start(node, fault["disk"])
        elif kind == "pause":
            self.send(nodes, signal.SIGSTOP)
            self.timers.enter(lasts, 0, self.send, (nodes, signal.SIGCONT))
        elif kind == "hogs":
            for _ in range(fault["count"]):
                hog = subprocess.Popen([*DIES_WITH_US, "sh", "-c", "while :; do :; done"])
                self.timers.enter(lasts, 0, hog.kill)
        elif kind == "reset":
            self.links.reset(fault)
        elif kind == "heal":
            self.heal(links)
        else:
            self.troubles.append(fault)
            self.links.show(self.troubles)
            if kind == "flap":
                self.flap(fault)
            if kind == "stall":
                self.timers.enter(lasts, 0, self.heal, (links,))

    def flap(self, fault: Fault) -> None:
        if fault in self.troubles:
            self.links.reset(fault)
            self.timers.enter(seconds(fault["period"]), 0, self.flap, (fault,))

    def heal(self, links: list[list[int]]) -> None:
        self.troubles = [fault for fault in self.troubles if fault["links"] != links]
        self.links.show(self.troubles)

    def schedule(self, faults: list[Fault]) -> None:
        while faults:
            self.timers.enter(seconds(faults[0]["after"]), 0, self.strike, (faults.pop(0),))

    def start_all(self) -> None:
        for node in self.dice.sample(self.links.nodes, len(self.links.nodes)):
            if str(node) not in self.settings.get("dead", "").split(","):
                self.start(node)

    def start_all_again(self) -> None:
        """As the founders' error says, but only once each of them has given up by itself."""
        if len(self.ranks_of(list(self.lost_founders))) == len(self.running):
            self.send(list(self.lost_founders), signal.SIGKILL)
            for rank in list(self.running):
                self.reap(rank, expected=True)
            self.start_has_failed, self.lost_founders = False, set()
            self.start_all()

    def run(self) -> int:
        if self.plan.one_core:
            os.sched_setaffinity(0, [random.choice(sorted(os.sched_getaffinity(0)))])
        self.start_all()
        self.schedule(self.plan.faults)
        while self.running:
            self.timers.run(blocking=False)
            if (self.folder / "leaving").exists():
                self.schedule(self.plan.last_faults)
            if self.reader:
                self.reader.turn()
            for rank in [rank for rank, each in self.running.items() if each.poll() is not None]:
                self.reap(rank, expected=False)
            if self.start_has_failed:
                self.start_all_again()
            time.sleep(0.002)
        return max(self.codes.values())


if __name__ == "__main__":
    words = iter(sys.argv[4:])
    flags = dict(word.removeprefix("--").split("=", 1) for word in iter(words.__next__, "--"))
    sys.exit(Job(Path(sys.argv[1]), flags, list(words)).run())
