"""A job that trades messages is played and read as one of steps/."""

import collections
import dataclasses
from pathlib import Path
from typing import Any

from steps.jobs import StepJob, StepRecord


@dataclasses.dataclass
class PostJob(StepJob):
    def command(self, gridcast: Path, clients: Path, folder: Path) -> list[Any]:
        return [*super().command(gridcast, clients, folder), "messages=1"]


class PostRecord(StepRecord):
    def summary(self) -> str:
        counts = collections.Counter(f"{x['event']} {x['error']}" for x in self.of("received", "saved"))
        return ", ".join(f"{count} {what}" for what, count in counts.most_common())
