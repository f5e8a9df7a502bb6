"""A job with replayable timesteps is played and read as one of steps/."""

import dataclasses
from pathlib import Path
from typing import Any

from steps.jobs import Line, StepJob, StepRecord

OUTCOMES = ("begun", "call", "tally", "vote", "batch", "saved", "restore", "finished")


@dataclasses.dataclass
class ReplayJob(StepJob):
    habit: str = ""  # One of client/replayed.hpp.
    odd_rank: int = 0
    least_steps: int = 0
    deaths_are_apart: bool = False  # Each finds a spare that has listened, and no replay under way.

    def command(self, gridcast: Path, clients: Path, folder: Path) -> list[Any]:
        return [*super().command(gridcast, clients, folder), "replays=1", f"habit={self.habit}",
                f"odd_rank={self.odd_rank}", f"least_steps={self.least_steps}"]


class ReplayRecord(StepRecord):
    scenario: ReplayJob

    def successes(self, *events: str) -> list[Line]:
        return [line for line in self.of(*events) if line["error"] == "none"]

    def replaying_lives(self) -> set[tuple[int, ...]]:
        return {line["life"] for line in self.lines["restore"] if line["alone"]}

    def goings_back(self) -> int:
        return len({line["seq"] // 10**12 for line in self.of(*OUTCOMES) if line["error"] == "restore_needed"})

    def summary(self) -> str:
        return (f"{len(self.successes('call', 'tally', 'vote'))} calls, {len(self.successes('batch'))} batches, "
                f"{len(self.replaying_lives())} ranks restored alone, all went back {self.goings_back()} times")
