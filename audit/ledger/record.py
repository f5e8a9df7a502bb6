"""Reads what the ledger's clients print.

A rank's state is a step, a chain, and a field that follows from the chain. In each step every rank
draws a nonce, and all nonces go into the chain. So a step that is redone gives another chain, and a
chain names one whole history. Odd steps are batches. A line is EVENT TIME STEP CHAIN, and then:

    joined                            the rank
    sent                              the nonce, and whether to stop
    gathered                          each rank's step, chain, nonce and whether to stop
    summed, bits, field               a digest: of an integer sum, a float sum, the field
    halo                              what came from each side
    stepped saved flushed restored    the status as in C, and the call's number
    finished                          nothing. The rank is about to exit with 0.

Before a refusal comes a line with the word `reason` and its text.
"""

import collections
import dataclasses
from pathlib import Path

from record import read_lines

from .scenarios import LedgerJob

Head = tuple[int, int]  # A step and a chain.


@dataclasses.dataclass
class Entry:
    event: str
    time: int
    head: Head
    numbers: tuple[int, ...]
    life: str  # PROCESS.ATTEMPT.ANYTHING
    rank: int
    sent: int  # The latest nonce, which is the time at which the step began.
    nonces: tuple[int, ...]  # Those that were gathered last.
    reason: str  # Of the latest refusal.

    @property
    def attempt(self) -> str:
        return self.life.split(".")[1]

    def __str__(self) -> str:
        return f"{self.event} at step {self.head[0]} in lives/{self.life}"


class LedgerRecord:
    def __init__(self, folder: Path, scenario: LedgerJob) -> None:
        self.scenario, self.story = scenario, list(read_lines(folder / "story"))
        self.entries: dict[str, list[Entry]] = collections.defaultdict(list)
        for path in folder.glob("lives/*"):
            self._add_life(path)
        for entries in self.entries.values():
            entries.sort(key=lambda entry: entry.time)

    def _add_life(self, path: Path) -> None:
        rank, sent, reason = -1, 0, ""
        nonces: tuple[int, ...] = ()
        for line in path.read_text().split("\n")[:-1]:  # A SIGKILL may cut the last one short.
            event, *words = line.split()
            if event == "reason":
                reason = " ".join(words)
                continue
            time, step, chain, *numbers = map(int, words)
            rank = numbers[0] if event == "joined" else rank
            sent = numbers[0] if event == "sent" else sent
            nonces = tuple(numbers[2::4]) if event == "gathered" else nonces
            head = step, chain
            entry = Entry(event, time, head, tuple(numbers), path.name, rank, sent, nonces, reason)
            self.entries[event].append(entry)

    def good(self, event: str) -> list[Entry]:
        return [entry for entry in self.entries[event] if entry.numbers[0] == 0]

    def count_faults(self) -> int:
        return sum(line["event"] == "fault" for line in self.story)

    def longest_wait(self) -> tuple[float, int]:
        """Seconds with no successful step, while every machine ran and was in reach, and since when."""
        away = set(range(self.scenario.machines + self.scenario.standbys))
        marks = [x for x in self.story if x["event"] not in ("recovered", "listing")]
        marks += [{"time": entry.time, "event": "step"} for entry in self.good("stepped")]
        longest, since, is_struck = (0.0, 0), 0, False
        for mark in sorted(marks, key=lambda each: each["time"]):
            if not away and not is_struck:
                longest = max(longest, ((mark["time"] - since) / 1e9, since))
            event, since = mark["event"], mark["time"]
            if event == "boot":
                away.discard(mark["machine"])
            elif event in ("power_off", "exit"):
                away.update(mark.get("machines", [mark.get("machine")]))
            elif event in ("cut", "freeze") or mark.get("kind") == "keep_failing":
                is_struck = True
            elif event in ("mend", "failed_attempts"):
                is_struck = False
        return longest

    def summary(self) -> str:
        steps = len({entry.nonces for entry in self.good("stepped")})
        attempts = len({entry.attempt for entry in self.entries["joined"]})
        wait = max(line.get("seconds", 0) for line in self.story)
        codes = sorted({line["code"] for line in self.story if line["event"] == "exit"})
        return (
            f"{steps} steps, {attempts} attempts, {self.count_faults()} faults, "
            f"{self.longest_wait()[0]:.1f} s at most until a step, "
            f"{wait:.1f} until all ranks were home, exit codes {codes}"
        )
