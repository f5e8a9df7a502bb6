"""What such a job can say, how it is played, and how its record is read."""

import collections
import dataclasses
import functools
import json
import random
import shutil
from pathlib import Path
from typing import Any, NamedTuple

import job
from record import count_faults, read_lines

Line = dict[str, Any]
TURNS = 5  # Timesteps repeat their calls after so many.
ON_ROWS = ("sum", "float", "exact", "broadcast", "allgather")
BLOCKS = ("scatter", "gather", "allgather", "reduce_scatter", "alltoall")
OPS = (*BLOCKS, "broadcast", "reduce", "sum", *("float", "exact", "halo", "exchange") * 3)


class ScriptLine(NamedTuple):
    number: int
    turn: int
    op: str
    comm: str
    words: int
    root: int


@dataclasses.dataclass
class StepJob(job.Scenario):
    state_words: int = 0  # With none it keeps no checkpoint, and each step is a batch.
    save_every: int = 3
    saves_block: int = 0  # With 1 it never calls start_save().
    saves_are_timed: int = 0  # With 1 it leaves them to begin_timestep().
    spoil_every: int = 8  # One batch in so many has a rank that abandons it, differs or saves.
    work_us: int = 4000
    calls: int = 5  # In a timestep.
    # Jobs that run first, on the same disk: (seconds, process, signal) ends each. Then one rank's
    # part is "kept", "removed" or "damaged", or one machine's disk is "wiped".
    earlier: tuple[tuple[tuple[float, int, int], str], ...] = ()
    attempt: int = 0

    @functools.cached_property
    def script(self) -> list[ScriptLine]:
        dice, lines = random.Random(self.seed), []
        ranks = len(self.homes) * self.ranks_per_node
        for number in range(TURNS * self.calls):
            op = dice.choice(self.only or OPS)
            words = dice.choice((1, 3, 40, 700, self.most_bytes // 8))
            words = min(words, 40) if op == "exact" else words
            words = 1 + words // ranks if op in BLOCKS else words
            on_rows = number % self.calls > 0 and op in ON_ROWS and dice.random() < 0.25
            comm, root = ("rows", 0) if on_rows else ("world", dice.randrange(ranks))
            lines.append(ScriptLine(number, number // self.calls, op, comm, words, root))
        return lines

    def command(self, gridcast: Path, clients: Path, folder: Path) -> list[Any]:
        (folder / "script").write_text("".join(" ".join(map(str, x)) + "\n" for x in self.script))
        words = super().command(gridcast, clients, folder)
        if self.settings.get("checkpoints") == "disk":
            disk = "disk{machine}" if self.machines > 1 else "disk"
            words.insert(words.index("--"), f"--checkpoint-folder={folder.parent / disk}")
        words[words.index(clients / "client")] = clients / "stepper"
        keys = ("state_words", "save_every", "saves_block", "saves_are_timed", "spoil_every", "work_us",
                "attempt")
        words += [f"{key}={getattr(self, key)}" for key in keys]
        return [*words, f"has_spares={int(bool(self.spares))}"]


def play(scenario: StepJob, gridcast: Path, clients: Path, folder: Path) -> None:
    for attempt, (ending, harm) in enumerate(scenario.earlier):
        signals = (*scenario.signals, ending)
        first = dataclasses.replace(scenario, attempt=attempt, signals=signals, endless=True)
        first.commands = ()  # The next job would start a retired node unasked.
        job.play(first, gridcast, clients, folder / str(attempt))
        if harm == "wiped":
            shutil.rmtree(folder / f"disk{scenario.seed % scenario.machines}", ignore_errors=True)
        for part in folder.glob(f"disk/checkpoint-*/rank-{attempt}") if harm != "kept" else ():
            if part.with_suffix(".copy").exists():
                sound = part.read_bytes()
                part.unlink()
                if harm == "damaged":
                    part.write_bytes(sound[:-1] + bytes(byte ^ 1 for byte in sound[-1:]))
    last = dataclasses.replace(scenario, attempt=len(scenario.earlier))
    job.play(last, gridcast, clients, folder / str(last.attempt))


class StepRecord:
    """Each line has its `attempt`, its `node`, its world rank `me`, and the `life` that wrote it."""

    def __init__(self, folder: Path, scenario: StepJob) -> None:
        self.scenario = scenario
        self.lives: dict[tuple[int, ...], list[Line]] = collections.defaultdict(list)
        self.events: list[Line] = []
        self.endings: list[object] = []
        self.folders = [folder / str(attempt) for attempt in range(len(scenario.earlier) + 1)]
        for attempt, here in enumerate(self.folders):
            self.endings.append(json.loads((here / "ending").read_text()))
            self.events += [*read_lines(here / "events"), *read_lines(here / "commands")]
            for path in here.glob("*.jsonl"):
                self._add_process(attempt, path)
        self.lines: dict[str, list[Line]] = collections.defaultdict(list)
        everything = (line for lines in self.lives.values() for line in lines)
        for line in sorted(everything, key=lambda line: line["time"]):
            self.lines[line["event"]].append(line)

    def _add_process(self, attempt: int, path: Path) -> None:
        process, start = map(int, path.stem.split("."))
        joins, me = 0, None
        for line in read_lines(path):
            joins += line["event"] == "joined"
            me = line.setdefault("me", me)
            line.update(life=(attempt, process, start, joins), attempt=attempt)
            line["node"] = process // self.scenario.ranks_per_node
            if "save" in line:
                line["save"] = tuple(line["save"])
            self.lives[line["life"]].append(line)

    def summary(self) -> str:
        """Of calls and outcomes, it counts each rank's."""
        counts = collections.Counter(line["error"] for line in self.of("batch", "saved", "restore"))
        del counts["none"]
        for event in ("call", "batch", "saved", "restore", "flushed"):
            counts[event] = sum(line["error"] == "none" for line in self.lines[event])
        counts["struck_batch"] = sum(
            line["error"] in ("restore_needed", "membership_changed") for line in self.lines["batch"]
        )
        counts["retired"] = sum(x.get("verb") == "retire" and not x["code"] for x in self.events)
        return ", ".join(f"{count} {what}" for what, count in counts.most_common() if count)

    def count_faults(self) -> int:
        return count_faults(self.scenario, self.events)

    def of(self, *events: str) -> list[Line]:
        return [line for event in events for line in self.lines[event]]


def where(line: Line) -> str:
    attempt, process, start, _ = line["life"]
    what = f"{line['event']} {line.get('comm', '')} #{line.get('seq', '')}"
    return f"{what} at rank {line['me']} in {attempt}/{process}.{start}.jsonl"
