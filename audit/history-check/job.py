"""Runs one scenario: starts every rank as a process, strikes the faults, mends them, and ends the job.

It runs as process 1 of private process and network namespaces, so nothing outlives it or leaves them.
What it did and saw goes to FOLDER/driver.jsonl.
"""
import contextlib
import heapq
import itertools
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import network
from scenario import Scenario

now = time.monotonic
ORDERS = ["exit_thread", "exit_in_call", "exit_0_in_call", "drop", "abandon", "exit_at_once", "exec", "fork", "slow_combine"]
CUTS = ("cut", "long_cut", "partition", "even_split", "scatter")
LETHAL = ("kill", "kill_rank", "kill_row", "kill_half", "long_pause", *ORDERS[:7])
QUIET_SECONDS = 45  # With every fault mended, no record may stand still for longer.
MOST_SECONDS = 240


def running(*programs):
    """The ids of the processes that run one of these. Any process may end while it is looked at."""
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            if os.readlink(f"/proc/{pid}/exe") in programs:
                found.append(pid)
    return found


class SlowReader:
    """A pipe that is full, but for a moment in every ten seconds. A process waits for its lines before it ends."""

    def __init__(self, output):
        self.output, self.due = output, 0
        reader, self.pipe = os.pipe()
        self.own = os.open(f"/proc/self/fd/{reader}", os.O_RDWR | os.O_NONBLOCK)

    def turn(self):
        with contextlib.suppress(BlockingIOError):
            if now() < self.due:
                os.write(self.own, bytes(1 << 16))
            else:
                self.due = now() + 10 if now() > self.due + 0.3 else self.due
                self.output.write(os.read(self.own, 1 << 16).replace(b"\0", b"").decode(errors="replace"))


class Job:
    def __init__(self, scenario, folder, gridcast, client):
        self.s, self.folder, self.gridcast = scenario, folder, gridcast
        self.command = [client, str(folder)] + [f"{name}={value}" for name, value in scenario.program.items()]
        self.grid = scenario.grid()
        self.nodes = [n for n in self.grid.nodes if n not in scenario.dead]
        self.rng = random.Random(scenario.seed)
        self.log_file = open(folder / "driver.jsonl", "w", buffering=1)
        self.output = open(folder / "output", "a", buffering=1)
        self.reader = SlowReader(self.output) if scenario.blocked_log else None
        self.errors = self.reader.pipe if self.reader else self.output.fileno()
        self.events = open(folder / "events", "a+")
        self.timers, self.serial = [], itertools.count()
        self.pids = {}  # By rank, of the processes that run.
        self.joined = set()
        self.doubtful = {}  # Nodes that a fault may put out of the map, and until when.
        self.stops = {}  # By pid, how many pauses hold it.
        self.active = []  # Faults of links.
        self.members, self.leaving, self.restarting = 0, False, True
        self.launcher = self.launcher_code = self.network = None
        self.planned_cuts = []
        self.patience = QUIET_SECONDS * (4 if len(self.nodes) > 64 else 1)

    def log(self, kind, /, **fields):
        self.log_file.write(json.dumps({"k": kind, "t": now(), **fields}) + "\n")

    def later(self, delay, action, *arguments):
        heapq.heappush(self.timers, (now() + delay, next(self.serial), action, arguments))

    def ranks(self, node):
        return range(node * self.s.per_node, (node + 1) * self.s.per_node)

    # Processes.

    def spawn(self, command, environment):
        return os.posix_spawn(command[0], command, {**os.environ, "TMPDIR": str(self.folder), **environment},
                              file_actions=[(os.POSIX_SPAWN_DUP2, self.output.fileno(), 1), (os.POSIX_SPAWN_DUP2, self.errors, 2)])

    def start_node(self, node):
        settings = {**self.s.settings, "addresses": self.folder / "addresses", "key-file": self.folder / "key",
                    "state": self.folder / "state"}
        if self.s.family == "storm" and node in self.s.strikes:
            settings["strike"] = self.s.strikes[node][0]
        elif self.s.strikes.get(node) and self.members and self.restarting and not self.mending:
            settings["strike"] = self.s.strikes[node].pop()
            self.log("armed", node=node, strike=settings["strike"])
            self.armed = node
        for rank in self.rng.sample(self.ranks(node), self.s.per_node):
            self.pids[rank] = self.spawn(self.command, {"GRIDCAST_" + name.upper().replace("-", "_"): str(value)
                                                        for name, value in {**settings, "rank": rank}.items()})

    def restart_node(self, node):
        if not self.restarting:
            return
        disk = self.rng.choice(["kept", "empty", "old", "corrupt", "foreign", "full"])
        state, old = self.folder / f"state/node-{node}", self.folder / f"old/node-{node}"
        if state.is_mount():
            network.run(["umount", "--lazy", str(state)])
        if state.exists() and not old.exists():
            shutil.copytree(state, old)
        if disk == "corrupt":
            for file in state.glob("*"):
                file.write_bytes(self.rng.randbytes(file.stat().st_size + 7))
        elif disk == "full":
            state.mkdir(0o700, parents=True, exist_ok=True)
            network.run(["mount", "-t", "tmpfs", "-o", "size=4k,mode=700", "full", str(state)])
            (state / "filler").write_bytes(bytes(4096))
        elif disk != "kept":
            shutil.rmtree(state, ignore_errors=True)
            source = {"old": old, "foreign": self.rng.choice([old, *old.parent.glob("*")])}.get(disk)
            if source and source.exists():
                shutil.copytree(source, state)
        self.log("restart", node=node, disk=disk)
        self.start_node(node)

    def start(self):
        self.mending, self.armed = False, None
        if self.s.launcher:
            flags = [f"--{name}={value}" for name, value in self.s.settings.items()]
            (self.folder / "faults.toml").write_text(self.launcher_faults())
            faults = ["--faults", str(self.folder / "faults.toml")] * bool((self.folder / "faults.toml").stat().st_size)
            self.began = now()
            self.launcher = self.spawn([self.gridcast, "run", *flags, *faults, "--pin=off", "--restarts", "1000",
                                        "--state", str(self.folder / "state"), "--event-log",
                                        str(self.folder / "launcher.jsonl"), "--", *self.command], {})
            return
        self.network = network.Network(self.s)
        (self.folder / "addresses").write_text(self.network.address_file())
        (self.folder / "key").touch(0o600)
        (self.folder / "key").write_bytes(os.urandom(32))
        for node in self.rng.sample(self.nodes, len(self.nodes)):
            self.start_node(node)

    def launcher_faults(self):
        """Shared memory and emulated rates are out of the kernel's reach, so the launcher troubles those links."""
        tables, busy = [], {}
        self.launcher_done = 0
        for fault in self.s.faults:
            kind = {"lossy": "corrupt", "port": "slow"}.get(fault["kind"], fault["kind"])
            kind = "cut" if kind in CUTS else "slow" if kind.startswith("crawl") else kind
            links = [link for link in fault.get("links", []) if not set(link) & set(self.s.dead)
                     and sorted(link) not in map(sorted, self.s.cut)]
            begin = fault["at"] + (0 if fault.get("phase") else 0.5 + len(self.nodes) / 100)
            end = begin + fault["for"]
            if not links or fault.get("phase") == "leave" or fault["kind"] == "even_split" \
                    or (kind == "slow" and self.s.settings["emulate"] == "false") \
                    or any(busy.get(frozenset(link), -1) + 0.1 > begin for link in links):
                continue
            if kind == "cut":
                others = [link for _, until, cut in self.planned_cuts if until + 4 > begin for link in cut]
                if not self.survives(fault, set(), others + links):
                    continue
                self.planned_cuts.append((begin, end, links))
            busy.update({frozenset(link): end for link in links})
            self.launcher_done = max(self.launcher_done, end)
            extra = {"cut": f"one_way = {str(bool(fault.get('one_way'))).lower()}", "flap": 'period = "150ms"',
                     "stall": f'duration = "{int(fault["for"] * 1000)}ms"', "reset": ""}.get(kind, f"share = {fault.get('share')}")
            where = f"links = {json.dumps(links)}"
            tables.append(f'[[fault]]\nkind = "{kind}"\nafter = "{int(begin * 1000)}ms"\n{where}\n{extra}\n')
            if kind not in ("stall", "reset"):
                tables.append(f'[[fault]]\nkind = "heal"\nafter = "{int(end * 1000) + 1}ms"\n{where}\n')
        return "\n".join(tables)

    def send(self, pid, number):
        """Only to a descendant: the process may have been reaped, and its id given to a stranger."""
        try:
            ancestor = pid
            while ancestor not in (0, os.getpid()):
                with open(f"/proc/{ancestor}/stat", "rb") as stat:
                    ancestor = int(stat.read().rpartition(b") ")[2].split()[1])
            if ancestor and pid != ancestor:
                os.kill(pid, number)
        except (FileNotFoundError, ProcessLookupError):
            pass

    def turn(self):
        """Does what is due, and learns what the ranks have done."""
        while self.timers and self.timers[0][0] <= now():
            _, _, action, arguments = heapq.heappop(self.timers)
            action(*arguments)
        if self.reader:
            self.reader.turn()
        for line in self.events.readlines():
            what, rank, pid = line.split()
            rank, pid = int(rank), int(pid)
            if what == "started" and self.launcher:
                self.pids[rank] = pid
            if what in ("started", "out"):
                self.joined.discard(rank)
            if what == "joined" and self.pids.get(rank) == pid:
                self.joined.add(rank)
            if what.startswith("members:"):
                self.members = int(what[8:])
            self.leaving |= what == "leaving"
        try:
            while (ended := os.waitpid(-1, os.WNOHANG | os.WUNTRACED))[0]:
                if not os.WIFSTOPPED(ended[1]):
                    self.ended(ended[0], os.waitstatus_to_exitcode(ended[1]))
                elif not self.stops.get(ended[0]):
                    self.stopped_itself(ended[0])
        except ChildProcessError:
            pass
        time.sleep(min(0.002, max(0, self.timers[0][0] - now())) if self.timers else 0.002)

    def stopped_itself(self, pid):
        """At the point that its `strike` setting names."""
        fault = {"kind": "pause_at_point", "for": self.rng.uniform(0.05, 1), "id": next(self.serial)}
        self.log("fault", **fault, ranks=[rank for rank in self.pids if self.pids[rank] == pid])
        self.stops[pid] = 1
        self.later(fault["for"], self.resume, fault, [pid])

    def ended(self, pid, code):
        if pid == self.launcher:
            self.launcher_code = code
            self.log("launcher_exit", code=code)
        for rank in [rank for rank in self.pids if self.pids[rank] == pid and not self.launcher]:
            del self.pids[rank]
            self.joined.discard(rank)
            self.log("exit", rank=rank, pid=pid, code=code)
            node = rank // self.s.per_node
            if not any(other in self.pids for other in self.ranks(node)):
                self.armed = None if self.armed == node else self.armed
                self.later(self.rng.choice([0, 0, 0.002, 0.02, 0.3, 1, 4]), self.restart_node, node)

    def over(self):
        return self.launcher_code is not None if self.launcher else not self.pids and not self.restarting

    # Faults.

    def survives(self, fault, victims, cuts):
        """Whether a connected majority of the whole grid is left, or for a lone cut all of the grid."""
        left = len(self.grid.largest_part(victims | set(self.s.dead), cuts + self.s.cut))
        return left == len(self.nodes) - len(victims - set(self.s.dead)) and 2 * left > len(self.nodes) \
            if fault["kind"] == "cut" else 2 * left > len(self.nodes)

    def is_safe(self, fault):
        if self.s.family == "storm" or (self.s.family == "patient" and fault["kind"] != "kill"):
            return True
        out = {n for n in self.nodes if self.doubtful.get(n, 0) > now() or n == self.armed
               or (fault.get("phase") != "start" and not self.joined.issuperset(self.ranks(n)))}
        cuts = [link for other in self.active if other["kind"] in CUTS for link in other["links"]]
        cuts += [link for begin, end, links in self.planned_cuts if begin - 10 < now() - self.began < end + 3 for link in links]
        if fault["kind"] in ("even_split", "kill_half"):
            safe = not out and not cuts
            if fault["kind"] == "kill_half":  # All must have heard of the map that is to be halved.
                safe = safe and self.members == len(self.joined)
                self.members *= not safe
            out = set(self.nodes)
        else:
            out |= set(fault["nodes"] if fault["kind"] in LETHAL else [])
            cuts += fault["links"] if fault["kind"] in CUTS else []
            safe = self.survives(fault, out, cuts)
            out = set(self.nodes) - self.grid.largest_part(out | set(self.s.dead), cuts + self.s.cut)
        if safe:
            doubt = fault["for"] + 2 + 12 * (self.s.blocked_log and fault["kind"] in ORDERS) + len(self.nodes) / 50
            for node in out - {n for n in out if not self.joined.issuperset(self.ranks(n)) or self.doubtful.get(n, 0) > now() + doubt}:
                self.doubtful[node] = now() + (doubt if fault["for"] or node in fault["nodes"] else 0.5)
        return safe

    def strike(self, fault):
        kind = fault["kind"]
        if "links" in fault and self.launcher or (kind in LETHAL + CUTS and not self.is_safe(fault)):
            return
        if kind in ("kill", "kill_rank") and fault.get("phase") == "start" and self.launcher:
            return  # The launcher may end a job whose rank ends without joining.
        ranks = [rank for node in fault.get("nodes", []) for rank in self.ranks(node) if rank in self.pids]
        if kind == "pause_local":
            ranks = [rank for rank in ranks if rank % self.s.per_node]
        if ranks and (kind in ("kill_rank", "pause_local", *ORDERS) or (kind in ("pause", "long_pause") and fault["pick"] % 3 == 0)):
            ranks = [ranks[fault["pick"] // 3 % len(ranks)]]
        if kind in ORDERS:
            ranks = [rank for rank in ranks if rank in self.joined]
        pids = [self.pids[rank] for rank in ranks]
        if kind == "pause_launcher":
            ranks, pids = [], [self.launcher] if self.launcher else []
        if not pids and "links" not in fault and kind != "hogs":
            return
        fault = dict(fault, id=next(self.serial))
        self.log("fault", **fault, ranks=ranks, pids=pids)
        if "links" in fault:
            self.trouble_links(fault)
        elif kind == "hogs":
            self.starve(fault)
        elif kind in ORDERS:
            self.send(pids[0], signal.SIGRTMIN + ORDERS.index(kind))
        elif kind.startswith("kill"):
            for pid in pids:
                self.send(pid, signal.SIGKILL)
            self.joined -= set(ranks)
            if kind == "kill_rank" and fault.get("phase") == "start":  # The node's other ranks may not have met this one yet.
                for rank in self.ranks(fault["nodes"][0]):
                    self.later(0.5, self.send, self.pids.get(rank, pids[0]), signal.SIGKILL)
        else:
            for pid in pids:
                self.stops[pid] = self.stops.get(pid, 0) + 1
                self.send(pid, signal.SIGSTOP)
            self.later(fault["for"], self.resume, fault, pids)

    def resume(self, fault, pids):
        for pid in pids:
            self.stops[pid] -= 1
            if not self.stops[pid]:
                self.send(pid, signal.SIGCONT)
        self.log("mended", id=fault["id"])

    def trouble_links(self, fault):
        if fault["kind"] in ("reset", "flap"):
            for count in range(1 + int(fault["for"] / 0.3)):
                self.later(0.3 * count, self.network.reset, fault)
            return self.later(fault["for"], self.resume, fault, [])
        self.active.append(fault)
        self.network.apply(self.active)
        self.later(fault["for"], self.heal, fault)

    def heal(self, fault):
        self.active.remove(fault)
        self.network.apply(self.active)
        self.log("mended", id=fault["id"])

    def starve(self, fault):
        """The job has one core in this family, and busy loops share it."""
        for _ in range(1 + fault["pick"] % 8):
            self.spawn(["/usr/bin/timeout", str(fault["for"]), "sh", "-c", "while :; do :; done"], {})
        self.later(fault["for"], self.resume, fault, [])

    def strike_phase(self, phase):
        for fault in self.s.faults:
            if fault.get("phase") == phase:
                self.later(fault["at"], self.strike, fault)

    # The run.

    def wait_for(self, condition, what):
        """Whether the condition came true. The time allowed starts when the last fault is mended."""
        began = changed = looked = now()
        size = None
        while not condition():
            self.turn()
            if self.timers:
                began = changed = now()
            if now() > looked + 1:
                looked, before = now(), size
                size = sum(entry.stat().st_size for entry in os.scandir(self.folder / "records") if entry.name.count(".") == 1)
                changed = changed if size == before else now()
            if self.over() and not condition():
                self.log("stuck", what=what, why="the job ended")
                return False
            if now() > changed + self.patience or now() > began + MOST_SECONDS * self.patience / QUIET_SECONDS:
                self.log("stuck", what=what, why="nothing moves" if now() > changed + self.patience else "too long")
                self.ask_status()
                return False
        return True

    def ask_status(self):
        where = [str(self.folder / "state")] if self.launcher else \
            ["--addresses", str(self.folder / "addresses"), "--key-file", str(self.folder / "key")]
        with open(self.folder / "status", "w") as file:
            subprocess.run(["timeout", "30", self.gridcast, "status", *where], stdout=file, stderr=file)
        for pid in self.pids.values():  # At this the nodes save their flight recordings.
            self.send(pid, signal.SIGTERM)
        time.sleep(1)

    def run(self):
        everyone = len(self.nodes) * self.s.per_node
        self.start()
        self.strike_phase("start")
        if not self.wait_for(lambda: len(self.joined) == everyone or self.members, "the first map"):
            return
        self.log("running")
        self.strike_phase(None)
        self.later(max(self.s.seconds, self.began + self.launcher_done + 0.2 - now() if self.launcher else 0), lambda: None)
        while self.timers and not self.over():
            self.mending = self.mending or not any(timer[2] == self.strike for timer in self.timers)
            if self.mending and self.armed is not None:
                armed, self.armed = self.armed, None
                self.strike({"kind": "kill", "nodes": [armed], "for": 0, "pick": 0, "phase": "start"})
            self.turn()
        self.log("all_mended")
        self.later(max([0] + [until - now() for until in self.doubtful.values()]), lambda: None)
        for _ in range(2):  # The first count may be from before the last fault.
            self.members = 0
            if not self.wait_for(lambda: not self.timers and self.members == len(self.joined) == everyone, "all to be members again"):
                return
        self.restarting = False
        self.log("stop")
        (self.folder / "stop").touch()
        if any(fault.get("phase") == "leave" for fault in self.s.faults):
            if self.wait_for(lambda: self.leaving, "a rank to leave"):
                self.strike_phase("leave")
        if self.wait_for(self.over, "all to end"):
            self.log("finished", left_behind=self.left_behind())

    def left_behind(self):
        def alive():
            self.turn()
            return running(self.command[0], self.gridcast)
        until = now() + 5
        while alive() and now() < until:
            pass
        return alive() + [p.name for p in self.folder.glob("gridcast-*")]


def main():
    folder = Path(sys.argv[1])
    scenario = Scenario(**json.loads((folder / "scenario.json").read_text()))
    scenario.strikes = {int(node): strikes for node, strikes in scenario.strikes.items()}
    (folder / "records").mkdir()
    os.setpgid(0, 0)  # Or stopped ranks get SIGHUP when a shell that began the check ends.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    network.run(["ip", "link", "set", "lo", "up"])
    if scenario.family == "starved":
        os.sched_setaffinity(0, [random.choice(sorted(os.sched_getaffinity(0)))])
    Job(scenario, folder, sys.argv[2], sys.argv[3]).run()


if __name__ == "__main__":
    main()
