"""A job of programs/steered.cpp on several machines, each with its own disk and temporary folder."""

import os
import re
import signal
from pathlib import Path

from harness import GRIDCAST, PATIENCE, CannotRun, JobTest, Process, wait_until, within

REFUSED, LACKS_MACHINES, SAVED, STOPPED = 2, 69, 75, 143


class SteeredRun(JobTest):
    """Each host is a row of the grid. Standbys come after the hosts."""

    def plan(self, hosts: int, *flags: object, standbys: int = 0, columns: int = 1, shared: bool = False) -> None:
        self.hosts, self.count, self.shared = hosts, hosts + standbys, shared
        self.machines: dict[int, Process] = {}
        self.flags = ["--grid", f"{hosts}x{columns}", *flags]
        if standbys:
            self.flags += ["--standby", ",".join(map(self.host, range(hosts, self.count)))]

    def host(self, at: int) -> str:
        return f"{self.network}.{at + 1}"

    def disk(self, at: int) -> Path:
        return self.folder / ("disk" if self.shared else f"disk-{at}")

    def on(self, at: int, *words: object) -> Process:
        temporary = self.folder / f"tmp-{at}"
        temporary.mkdir(exist_ok=True)
        return self.spawn(GRIDCAST, *words, variables={"TMPDIR": str(temporary)})

    def start(self, at: int, *flags: object, verb: str = "resume") -> Process:
        self.machines[at] = self.on(
            *(at, verb, "--job-name", "sea", "--checkpoints", "disk", "--checkpoint-folder", self.disk(at)),
            *(self.cluster(at, self.hosts) if self.count > 1 else ()),
            *(*self.flags, *flags, "--", self.program("steered")),
        )
        return self.machines[at]

    def start_all(self, verb: str = "resume") -> None:
        for at in range(self.count):
            self.start(at, verb=verb)

    def must_end(self, process: Process, code: int = 0) -> str:
        if process.exit_code() != code:
            raise CannotRun(f"{process.popen.args} did not give {code}:\n{process.output()}")
        return process.output()

    def create(self, at: int = 0) -> None:
        self.must_end(self.start(at, verb="create"))

    def under_way(self, verb: str = "resume") -> None:
        if verb == "resume":
            self.create()
        self.start_all(verb)
        self.machines[0].must_say("confirmed 2")
        for standby in range(self.hosts, self.count):
            self.machines[standby].must_say("stands by")

    def steer(self, file: str, text: object = "") -> None:
        (self.folder / "draft").write_text(str(text))
        (self.folder / "draft").rename(self.folder / file)

    def allow(self, file: str) -> None:
        (self.folder / file).unlink()

    def stop_saving(self) -> None:
        self.steer("no-saves")
        self.machines[0].must_say("unsaved")

    def output(self) -> str:
        return "".join(machine.output() for machine in self.machines.values())

    def last(self, news: str) -> int:
        return max(map(int, re.findall(rf"\] {news} (\d+)", self.output())), default=0)

    def process_of(self, rank: int) -> int:
        news = re.compile(rf"\[{rank}\] restored \d+ in process (\d+)\n")
        wait_until(lambda: news.search(self.output()), f"rank {rank}")
        return int(news.findall(self.output())[-1])

    def goes_on(self, steps: int = 3) -> bool:
        """Whether so many more are confirmed before the first machine ends."""
        goal = self.last("confirmed") + steps
        within(PATIENCE, lambda: self.last("confirmed") >= goal or self.machines[0].exit_code(0) is not None)
        return self.last("confirmed") >= goal

    def signal_machine(self, at: int, number: signal.Signals) -> None:
        """Its launcher and its ranks."""
        pid = self.machines[at].pid
        for process in pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()):
            if process == pid or Path(f"/proc/{process}/comm").read_text() == "steered\n":
                os.kill(process, number)

    def assert_all_end(self, code: int, *machines: int) -> str:
        return "".join(self.assertEnds(self.machines[at], code) for at in machines or range(self.count))
