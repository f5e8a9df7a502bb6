"""The two ways in which a set piece starts a job."""

import contextlib
import json
import os
import re
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .rules import PATIENCE, Breach, expect, until


def client(name: str) -> str:
    """The path of a program of ../client."""
    return os.environ.get("AUDIT_FORGER", f"{os.environ.get('AUDIT_CLIENTS')}/{name}")


GRIDCAST = os.environ.get("AUDIT_GRIDCAST", "")
OCEAN = os.environ.get("AUDIT_FORGER", os.environ.get("AUDIT_OCEAN", ""))
PROGRAM = client("pieces")


def find(pattern: str, text: str) -> re.Match[str]:
    if found := re.search(pattern, text, re.M):
        return found
    raise Breach(f"nothing like {pattern} in: {text}")


def is_running(program: str) -> bool:
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):  # It may end while it is looked at.
            if os.readlink(f"/proc/{pid}/exe") == program:
                return True
    return False


class ByHand:
    """Ranks that are started without a launcher."""

    def __init__(
        self,
        rows: int,
        columns: int,
        per_node: int = 1,
        program: Sequence[str] = ("loop",),
        absent: Sequence[int] = (),
        **settings: str,
    ) -> None:
        Path("key").touch(0o600)
        Path("key").write_bytes(os.urandom(32))
        nodes = range(rows * columns)
        Path("addresses").write_text("".join(f"127.0.1.{node + 1}:7100\n" for node in nodes))
        self.settings = dict(grid=f"{rows}x{columns}", ranks_per_node=str(per_node), **settings)
        self.settings.update(key_file="key", addresses="addresses", state="state")
        self.program = program
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.ranks = [rank for rank in range(len(nodes) * per_node) if rank not in absent]
        for rank in self.ranks:
            self.start(rank)

    def start(self, rank: int, **more: str) -> None:
        settings = {**self.settings, "rank": str(rank), **more}
        environment = {"GRIDCAST_" + name.upper(): value for name, value in settings.items()}
        with open(f"rank{rank}", "w") as log:
            self.processes[rank] = subprocess.Popen(
                [PROGRAM, *self.program], env=environment, stdout=log, stderr=log
            )

    def bring_back(self, rank: int, **more: str) -> None:
        until(Path("state/node-0/run").exists, "the run's name")
        self.start(rank, rejoin=Path("state/node-0/run").read_text().strip(), **more)

    def said(self, rank: int) -> str:
        return Path(f"rank{rank}").read_text()

    def signal(self, ranks: Sequence[int], number: int) -> None:
        for rank in ranks:
            self.processes[rank].send_signal(number)
        for rank in ranks if number == signal.SIGKILL else []:
            self.processes[rank].wait()

    def sums_over(self, ranks: Sequence[int], seconds: float = PATIENCE) -> float:
        def has_summed(rank: int) -> bool:
            outcomes = re.findall("^outcome.*", self.said(rank), re.M)
            return outcomes[-1:] == [f"outcome none members {len(ranks)}"]

        return until(lambda: all(map(has_summed, ranks)), f"a sum over {list(ranks)}", seconds)

    def finish(self, ranks: Sequence[int] = ()) -> None:
        Path("stop").touch()
        for rank in ranks or self.ranks:
            until(lambda: self.processes[rank].poll() is not None, f"rank {rank} to end")
            code, said = self.processes[rank].returncode, self.said(rank)
            expect(code == 0 and "WRONG" not in said, f"rank {rank}: {said}")

    def restart_the_middle(self) -> str:
        """Of a 3x3 grid. Returns what it says in its second life."""
        self.sums_over(self.ranks, 4 * PATIENCE)
        self.signal([4], signal.SIGKILL)
        self.sums_over([0, 1, 2, 3, 5, 6, 7, 8])
        self.bring_back(4)
        self.sums_over(self.ranks)
        self.finish()
        return self.said(4)


class Launched:
    def __init__(self, flags: str, *program: str) -> None:
        command = [GRIDCAST, "run", "--state=state", "--event-log=events", *flags.split(), "--"]
        with open("output", "w") as log:
            self.process = subprocess.Popen([*command, *program], stdout=log, stderr=log)

    def said(self) -> str:
        return Path("output").read_text()

    def events(self, kind: str) -> list[dict[str, Any]]:
        events = map(json.loads, Path("events").read_text().splitlines())
        return [event for event in events if event["event"] == kind]

    def pid(self, rank: int) -> int:
        return [int(event["pid"]) for event in self.events("start") if event["rank"] == rank][-1]

    def sums(self, count: int) -> "Launched":
        until(lambda: self.said().count(f"outcome none members {count}") >= count, "the first sums")
        return self

    def code(self, seconds: float = PATIENCE) -> int:
        until(lambda: self.process.poll() is not None, "the launcher to end", seconds)
        expect("WRONG" not in self.said(), "a wrong result")
        return self.process.returncode


def launch(flags: str, *arguments: str) -> tuple[int, str]:
    job = Launched(flags, PROGRAM, *arguments)
    return job.code(4 * PATIENCE), job.said()
