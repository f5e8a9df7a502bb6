"""Reads what the clients and the launcher wrote down, and pairs each call with its outcome."""
import collections
import dataclasses
import functools
import json
import signal

from job import Scenario

ENDINGS = ("evicted", "isolated")  # Of an incarnation.
NO_OUTCOME = (None, *ENDINGS)


@functools.lru_cache(maxsize=4096)
def _expand(edges):
    return tuple(rank for at in range(0, len(edges), 2) for rank in range(*edges[at:at + 2]))


def read_lines(path):
    for text in path.read_text().splitlines(keepends=True):
        if text.endswith("\n"):  # A SIGKILL may cut the last line short.
            line = json.loads(text)
            for key in line.keys() & {"ranks", "members", "left", "came", "culprits", "part"}:
                line[key] = _expand(tuple(line[key]))
            yield line


def count_faults(scenario: Scenario, events: list[dict]) -> int:
    """Repairs are none, nor is the restart of a node that was killed earlier."""
    repairs = ("start", "end", "heal", "command", "bring_back", "end_of_fault")
    count, dead = len(scenario.orders), set()
    for event in (each for each in events if each["event"] not in repairs):
        kind, nodes = event["event"], set(event.get("nodes", ()))
        is_idle = kind == "pause" and event["duration_ns"] <= 1e6
        count += not is_idle and not (kind == "restart" and nodes <= dead)
        dead = {"kill": dead | nodes, "restart": dead - nodes}.get(kind, dead)
    deaths = {(x["node"], x["start"]) for x in events if x["event"] == "end" and x["signal"]}
    count += sum(node in scenario.strikes for node, _ in deaths)
    return count + sum(number != signal.SIGCONT for _, _, number in scenario.signals)


@dataclasses.dataclass(eq=False)
class Call:
    life: tuple  # The process's number (with no spares, its rank), its start, and joins within it.
    comm: dict  # The line that opened its communicator.
    issue: dict
    result: dict = None
    later: dict = None

    @property
    def rank(self):
        return self.comm["rank"]

    @property
    def error(self):
        return self.result and self.result["error"]

    def __str__(self):
        return (f"{self.issue['comm']} #{self.issue['seq']} ({self.issue['op']})"
                f" at rank {self.rank} in {self.life[0]}.{self.life[1]}.jsonl")


@dataclasses.dataclass(eq=False)
class Collective:
    """All calls with one number on one communicator."""
    calls: list = dataclasses.field(default_factory=list)

    @functools.cached_property
    def decided(self):
        decided = [call for call in self.calls if call.error not in NO_OUTCOME]
        return sorted(decided, key=lambda call: call.result["time"])

    @property
    def outcome(self):
        return self.decided[0].result

    @functools.cached_property
    def by_rank(self):
        """Of a rank's calls, the one that had an outcome, or else the last before anyone's."""
        early = [call for call in self.calls if call.issue["time"] < self.outcome["time"]]
        early.sort(key=lambda call: call.issue["time"])
        return {call.rank: call for call in early + self.decided}

    def __str__(self):
        return str(self.decided[0])


class Record:
    def __init__(self, folder, scenario):
        self.scenario = scenario
        self.ending = json.loads((folder / "ending").read_text())
        has_twin = (folder / "calm").exists()
        self.calm = Record(folder / "calm", scenario.without_faults()) if has_twin else None
        self.events = list(read_lines(folder / "events"))
        self.stops = list(read_lines(folder / "stops"))
        self.kills = list(read_lines(folder / "kills"))
        self.calls = []
        self.lines = collections.defaultdict(list)  # The other lines, by event.
        for path in sorted(folder.glob("*.jsonl")):
            self._add_process(path)
        output = (folder / "output").read_text(errors="replace").splitlines()
        self.lines["logged"] = output
        self.lines["logged_wait"] = [line for line in output if "wait for a majority" in line]
        self.lines["logged_no_spare"] = [line for line in output if "no spare is left" in line]
        self.lines["logged_stranding"] = [line for line in output if "no majority can ever form again" in line]
        everything = collections.defaultdict(Collective)
        for call in self.calls:
            everything[call.issue["comm"], call.issue["seq"]].calls.append(call)
        self.decided = {key: each for key, each in sorted(everything.items()) if each.decided}

    def _add_process(self, path):
        rank, start = map(int, path.stem.split("."))
        joins, comms, calls, me = 0, {}, {}, None
        for line in read_lines(path):
            event, key = line["event"], (line.get("comm"), line.get("seq"))
            joins += event == "joined"
            line["life"] = (rank, start, joins)
            me = line.setdefault("me", me)  # Its world rank.
            if event == "issue":
                calls[key] = Call(line["life"], comms[line["comm"]], line)
                self.calls.append(calls[key])
            elif event == "return":
                calls[key].result = line
            elif event == "later":
                calls[key].later = line
            else:
                self.lines[event].append(line)
            if event == "open":
                comms[line["comm"]] = line

    def with_outcome(self, *errors):
        return [each for each in self.decided.values() if each.outcome["error"] in errors]

    @functools.cached_property
    def world_successes(self):
        """By node."""
        calls = collections.defaultdict(list)
        for call in self.calls:
            if call.error == "none" and call.issue["comm"] == "world@0":
                calls[call.life[0] // self.scenario.ranks_per_node].append(call)
        return calls

    def returned(self):
        return [call for call in self.calls if call.result]
