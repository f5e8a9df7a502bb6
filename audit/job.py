"""A scenario, and how it is played on real processes."""
import collections
import contextlib
import dataclasses
import functools
import json
import os
import pathlib
import signal
import subprocess
import sys
import time

import by_hand
import machines

REPAIRS = pathlib.Path(__file__).with_name("steps") / "repairs.py"
LAST_FAULT = 60  # Seconds. A job that has not reached its strikes by then is stuck.
START_TIMEOUT = 120  # For so long, others wait for a process that died before it had joined.


@dataclasses.dataclass
class Scenario:
    name: str
    rows: int
    columns: int
    ranks_per_node: int = 1
    wrap: bool = True
    settings: dict = dataclasses.field(default_factory=dict)
    # The launcher's [[fault]] tables, and those of machines.FAULTS.
    faults: list = dataclasses.field(default_factory=list)
    machines: int = 1  # More are network namespaces, with as many nodes each.
    intake: str = ""  # The rate at which each of them takes bytes in, behind a short queue.
    # By node, where each of its starts in turn is struck, such as "kill:prepared:30".
    strikes: dict = dataclasses.field(default_factory=dict)
    # A node that is killed again and again after the faults, until every strike's point has come.
    prodded: int = None
    signals: tuple = ()  # (seconds, rank, signal), for one process. Rank -1 is the launcher.
    orders: tuple = ()  # (seconds, rank, one of client/orders.hpp).
    commands: tuple = ()  # (seconds, node, seconds): `gridcast retire`, and so much later `restart`.
    endless: bool = False  # Its clients are never told to stop, so a signal must end it.
    by_hand: dict = None  # If given, by_hand.py starts the job. These are fields of its Plan.
    nap_seconds: float = 0  # How long a `stop` strike lasts.
    cut_off: tuple = ()  # Nodes that may be evicted although nothing kills them.
    spares: tuple = ()  # Nodes. Ranks in the other fields are then numbers of processes.
    gone: tuple = ()  # Nodes that are not there at the end.
    expects: tuple = ()  # What must be on record, or else the scenario has missed its aim.
    stalls: bool = False  # No majority is left, for good, so the launcher must end the job.
    exit_code: int = 0  # The launcher's. It counts a rank that kills itself as a failure.
    segfaults: int = None  # A rank whose own program earns it SIGSEGV.
    dies_at_end: int = None  # A rank that is killed instead of leaving.
    isolation_seconds: int = 30
    seed: int = 1
    least_bytes: int = 0
    most_bytes: int = 400_000
    calls: int = 24  # The least number on the world.
    # Lasting communicators. Each has a thread of its own, but for "idle", which makes subgroups.
    splits: str = "rows,odd"
    brief_splits: int = 12  # One world call in so many makes a communicator for three calls.
    churns: bool = False  # Most of those, and of the subgroups, are rows or columns.
    misuse: int = 0  # One call in so many has a deviant rank, one a late rank, one wrong calls.
    idle: int = 0  # Before one call in so many all ranks idle, and before another, one rank.
    camps: bool = False  # A third of the ranks deviate together, and not one.
    skew_ms: int = 0  # Each rank waits up to so long before each call.
    only: tuple = ()  # If any, the collectives to choose from, by name.
    roots: tuple = ()  # Likewise.
    nuisances: bool = False  # A fast timer signal, and rounding upward in the callers' threads.
    bad_wires: int = 0  # With 2, only long reads are spoiled.
    mixed_tags: bool = False  # Each process draws its own `vmac`.
    long_on: str = ""  # Communicators that make the calls of client/long_call.hpp instead.
    long_bytes: int = 0
    long_misuse: int = 0  # One in so many has a rank with a short deadline, or a wrong call.
    abandons: bool = False  # Or, on the world, a rank that abandons it.
    most_maps: int = None
    forks: bool = False  # A thread of each rank keeps forking children.
    corner: bool = False  # Run client/corners.cpp's program of this name, up to a "+", instead.
    nests: bool = False  # Lasting communicators have brief splits and subgroups of their own.
    all_types: bool = False  # Every type with every operation. Not together with `nuisances`.
    has_land: bool = False  # Stretches of the inputs are zero, and a run without faults is not compressed.
    on_one_core: bool = False  # Nodes then wait for it, and so bundle their coded packets.
    trades: int = 0  # One call in so many is an exchange or an all-to-all.
    throws: int = 0  # Beside one request in so many, an exception is thrown and caught.
    window: int = 4  # One more than the most requests that stay open on a communicator.
    deadline_ms: int = 100  # Of the calls with a late rank.
    quiet: bool = False  # Nothing may be logged.
    recurring: bool = False  # Outcomes must keep coming while its faults last.
    patience: int = 60  # Seconds after the last fault, before the job counts as hung.

    @property
    def processes(self):
        return self.rows * self.columns * self.ranks_per_node

    @property
    def timeless(self):
        """No timeout can fire in it, so a busy host cannot fail it."""
        return self.settings.get("suspicion-timeout") == "600s"

    @functools.cached_property
    def homes(self):
        return [node for node in range(self.rows * self.columns) if node not in self.spares]

    def home_of(self, rank):
        return self.homes[rank // self.ranks_per_node]

    @property
    def survivors(self):
        return self.processes - (len(self.gone) + len(self.spares)) * self.ranks_per_node

    @property
    def restarts(self):
        return self.settings.get("restarts", max(map(len, self.strikes.values()), default=0))

    @property
    def exposed(self):
        killed = {node for fault in self.faults if fault["kind"] in ("kill", "restart")
                  for node in fault["nodes"]}
        killed |= {node for node, points in self.strikes.items() if "kill" in "".join(points)}
        per_machine = self.rows * self.columns // self.machines
        killed |= {fault["machine"] * per_machine + place for fault in self.faults
                   if fault["kind"] in machines.KILLS for place in range(per_machine)}
        if self.dies_at_end is not None:
            killed.add(self.dies_at_end // self.ranks_per_node)
        return killed | set(self.cut_off)

    def arithmetic(self):
        steering = [self.settings.get(key) for key in ("bandwidth", "latency", "emulate",
                                                       "forwarding", "algorithms", "placement",
                                                       "ports")]
        steering += [self.spares, self.has_land]
        return self.rows, self.columns, self.ranks_per_node, self.wrap, self.machines, *steering

    def without_faults(self):
        """It is long enough for each of the calls that repeat, after those that split."""
        settings = self.settings | {"compress": "off"} if self.has_land else self.settings
        return dataclasses.replace(self, faults=[], strikes={}, signals=(), bad_wires=False, settings=settings,
                                   calls=16, misuse=0, long_misuse=0, forks=False, orders=())

    def neighbour(self, node, step):
        place = []
        for at, by, length in zip(divmod(node, self.columns), step, (self.rows, self.columns)):
            if not 0 <= at + by < length and not (self.wrap and length > 2):
                return None
            place.append((at + by) % length)
        return place[0] * self.columns + place[1]

    def beside(self, node, step):
        """Behind a halo's side. A torus wraps even where it is too thin for a wrap link."""
        row, column = (at + by for at, by in zip(divmod(node, self.columns), step))
        if not self.wrap and not (0 <= row < self.rows and 0 <= column < self.columns):
            return None
        other = row % self.rows * self.columns + column % self.columns
        return self.beside(other, step) if other in self.spares else other

    def command(self, gridcast, clients, folder):
        flags = {"grid": f"{self.rows}x{self.columns}", "ranks-per-node": self.ranks_per_node,
                 "wrap": str(self.wrap).lower(), "state": folder / "state",
                 "isolation-timeout": f"{self.isolation_seconds}s", "event-log": folder / "events",
                 "restarts": self.restarts, **self.settings}
        if self.spares:
            flags["spares"] = ",".join(map(str, self.spares)) + "," * (len(self.spares) == 1)
        outside = [fault for fault in self.faults if fault["kind"] in machines.FAULTS]
        if inside := [fault for fault in self.faults if fault not in outside]:
            flags["faults"] = folder / "faults.toml"
            flags["faults"].write_text("".join(
                "[[fault]]\n" + "".join(f"{key} = {json.dumps(value)}\n"
                                        for key, value in fault.items())
                for fault in inside))
        keys = {"seed": self.seed, "bytes": self.most_bytes, "calls": self.calls,
                "splits": self.splits, "brief_splits": self.brief_splits, "misuse": self.misuse,
                "idle": self.idle, "survivors": self.survivors, "churns": int(self.churns),
                "long_on": self.long_on, "long_bytes": self.long_bytes, "forks": int(self.forks),
                "long_misuse": self.long_misuse, "abandons": int(self.abandons),
                "camps": int(self.camps), "skew_ms": self.skew_ms, "only": ",".join(self.only),
                "least_bytes": self.least_bytes, "roots": ",".join(map(str, self.roots)),
                "nuisances": int(self.nuisances), "bad_wires": int(self.bad_wires),
                "nests": int(self.nests), "all_types": int(self.all_types), "throws": self.throws,
                "trades": self.trades, "mixed_tags": int(self.mixed_tags),
                "ranks_per_node": self.ranks_per_node, "has_land": int(self.has_land),
                "window": self.window, "deadline_ms": self.deadline_ms, "orders": len(self.orders)}
        if self.dies_at_end is not None:
            keys["die_at_end"] = self.dies_at_end
        for node, points in self.strikes.items():
            for start, point in enumerate(points):
                keys[f"strike.{node * self.ranks_per_node}.{start}"] = point
        program = [clients / "client", folder, *(f"{key}={value}" for key, value in keys.items())]
        if self.corner:
            program = [clients / "corners", folder, self.name.partition("+")[0]]
        command = [gridcast, "run", *(f"--{key}={value}" for key, value in flags.items()), "--",
                   *program]
        if self.by_hand is not None:
            (folder / "by-hand.json").write_text(json.dumps({"faults": inside, **self.by_hand}))
            # The kernel changes packets only for root, so such a job needs that.
            spaces = "-nm" if any(fault["kind"] == "corrupt" for fault in inside) else "-rnm"
            return ["unshare", spaces, sys.executable, "-B", by_hand.__file__, folder, *command]
        if self.machines == 1:
            return command
        (folder / "machines.json").write_text(
            json.dumps({"machines": self.machines, "intake": self.intake, "faults": outside}))
        return ["unshare", "-rnm", sys.executable, machines.__file__, folder, *command]


def _events(folder):
    path = folder / "events"
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def _running(scenario, events):
    """The starts of the processes that have not ended, by number. The others' ids may be strangers'.

    With spares a rank is no such number, but the launcher starts a node's processes in order.
    """
    slots, running = collections.Counter(), {}
    for event in events:
        if event["event"] == "start":
            node, per_node = event["node"], scenario.ranks_per_node
            number = event.get("process", node * per_node + slots[node] % per_node)
            running[event["pid"]] = number, event
            slots[node] += 1
        elif event["event"] == "end":
            running.pop(event["pid"], None)
    return dict(running.values())


def _note_stop(folder, process, since):
    """Of a process that the launcher did not stop, and that is about to go on."""
    with open(folder / "stops", "a") as stops:
        print(json.dumps({"process": process, "from": since * 1e9, "until": time.monotonic_ns()}),
              file=stops)


def _wake_sleepers(scenario, events, asleep, folder, last_look):
    for process, event in _running(scenario, events).items():
        if event["node"] in scenario.strikes:
            try:
                stat = pathlib.Path(f"/proc/{event['pid']}/stat").read_text()
            except OSError:
                continue
            if stat.rpartition(") ")[2].startswith("T"):
                ran, seen = asleep.setdefault(event["pid"], (last_look, time.monotonic()))
                if time.monotonic() - seen >= scenario.nap_seconds:
                    _note_stop(folder, process, ran)
                    os.kill(event["pid"], signal.SIGCONT)
                    del asleep[event["pid"]]
            else:
                asleep.pop(event["pid"], None)


def _send_due_signals(scenario, pending, events, folder, launcher, stopped):
    running = {**_running(scenario, events), -1: {"pid": launcher.pid}}
    while pending and events and time.monotonic() > events[0]["time_ns"] / 1e9 + pending[0][0]:
        _, rank, number = pending.pop(0)
        if isinstance(number, str):
            (folder / f"order.{rank}").write_text(number)
            continue
        if number == signal.SIGCONT and rank in stopped:
            _note_stop(folder, rank, stopped.pop(rank))
        if rank in running:
            if number == signal.SIGSTOP and rank >= 0:
                stopped.setdefault(rank, time.monotonic())
            if number == signal.SIGKILL:
                with open(folder / "kills", "a") as kills:
                    print(json.dumps({"process": rank, "time": time.monotonic_ns()}), file=kills)
            with contextlib.suppress(ProcessLookupError):
                os.kill(running[rank]["pid"], number)


def _prod(scenario, events):
    """A kill that is due now, once no process has started or ended for a second."""
    if time.monotonic_ns() > events[-1]["time_ns"] + 1e9:
        yield 0, scenario.prodded * scenario.ranks_per_node, signal.SIGKILL


def _give_due_commands(pending, events, folder, gridcast):
    while pending and events and time.monotonic() > events[0]["time_ns"] / 1e9 + pending[0][0]:
        _, node, seconds = pending.pop(0)
        with open(folder / "answers", "a") as answers:
            yield subprocess.Popen([sys.executable, REPAIRS, gridcast, folder, str(node), str(seconds)],
                                   stdout=answers, stderr=answers)


def _has_joined(folder: pathlib.Path, start: dict) -> bool:
    try:
        with open(folder / f"{start['process']}.{start['start']}.jsonl") as lines:
            return any('"joined"' in line for line in lines)
    except FileNotFoundError:
        return False


def waits_after_an_early_death(events: list[dict], folder: pathlib.Path) -> bool:
    """Whether a process is in join(), and cannot tell one that died before it had joined from a late one.
    That is a rank of the same start of that node, or after a founder's death anyone, until one has joined."""
    deaths = [event for event in events if "early" in event]
    if not deaths:
        return False
    latest = {event["process"]: event for event in events if event["event"] in ("start", "end")}
    waiting = [event for event in latest.values() if event["event"] == "start" and not _has_joined(folder, event)]
    if any((death["node"], death["start"]) == (one["node"], one["start"]) for death in deaths for one in waiting):
        return True
    has_begun = any(_has_joined(folder, event) for event in events if event["event"] == "start")
    return bool(waiting) and not has_begun and any(death["early"] == "founder" for death in deaths)


def _watch(scenario, launcher, folder, gridcast):
    """Lets the clients stop once the faults are over, and says how the job ended."""
    began, calm_since, asleep = time.monotonic(), None, {}
    signals = sorted([*scenario.signals, *scenario.orders], key=lambda each: each[0])
    commands, given, stopped = sorted(scenario.commands), [], {}
    held_up = 0.0
    while launcher.poll() is None:
        last_look = time.monotonic()
        time.sleep(0.1)
        events = _events(folder)
        given += _give_due_commands(commands, events, folder, gridcast)
        _send_due_signals(scenario, signals, events, folder, launcher, stopped)
        if scenario.nap_seconds:
            _wake_sleepers(scenario, events, asleep, folder, last_look)
        struck = sum(event["event"] not in ("start", "end") and "lasts" not in event
                     for event in events)
        starts = collections.Counter(event["node"] for event in events if event["event"] == "start")
        armed = scenario.restarts and any(
            starts[node] <= "".join(points).count("kill") * scenario.ranks_per_node
            for node, points in scenario.strikes.items())
        if armed and scenario.prodded is not None and struck >= len(scenario.faults) and not signals:
            signals += _prod(scenario, events)
        armed = armed or commands or any(each.poll() is None for each in given)
        if calm_since is None and struck >= len(scenario.faults) and not signals and not armed:
            calm_since = time.monotonic()
        calm = time.monotonic() - calm_since if calm_since else -1
        if calm > (1 if scenario.faults or scenario.orders else 0) and not scenario.endless:
            (folder / "stop").touch()
        if waits_after_an_early_death(events, folder):
            held_up += time.monotonic() - last_look
        patience = scenario.patience + min(held_up, START_TIMEOUT)
        if calm > patience or time.monotonic() - began > patience + LAST_FAULT:
            return "stalled" if scenario.stalls else "hung"
    return launcher.returncode


def _all_end_soon(pids, folder):
    def runs(pid):
        try:
            return bytes(folder) in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return False
    for _ in range(300):
        if not any(map(runs, pids)):
            return True
        time.sleep(0.1)
    return False


def play(scenario, gridcast, clients, folder):
    folder.mkdir(parents=True)
    (folder / "stops").touch()
    (folder / "kills").touch()
    (folder / "commands").touch()
    with open(folder / "output", "w") as output:
        cores = sorted(os.sched_getaffinity(0))
        confined = ["taskset", "-c", str(cores[os.getpid() % len(cores)])] if scenario.on_one_core else []
        launcher = subprocess.Popen([*confined, *scenario.command(gridcast, clients, folder)],
                                    env={**os.environ, "TMPDIR": str(folder)},
                                    stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        try:
            ending = _watch(scenario, launcher, folder, gridcast)
            # Addresses inside a job's own network namespaces mean other hosts out here.
            if ending == "hung" and scenario.machines == 1 and scenario.by_hand is None:
                subprocess.run([gridcast, "status", folder / "state"], stdout=output, stderr=output)
        finally:
            launcher.kill()
            launcher.wait()
    pids = [event["pid"] for event in _events(folder) if event["event"] == "start"]
    if not _all_end_soon(pids, folder):
        ending = "processes left behind"
    elif scenario.endless and ending == -signal.SIGKILL:
        pass  # The launcher had no chance to tidy up.
    elif isinstance(ending, int) and scenario.machines == 1 and any(folder.glob("gridcast-*")):
        ending = "a temporary folder left behind"
    (folder / "ending").write_text(json.dumps(ending))
    if scenario.long_on and scenario != scenario.without_faults():
        play(scenario.without_faults(), gridcast, clients, folder / "calm")
