"""Gives excuses.py each job of a scenario in the form of a Record."""

import collections
import dataclasses
from collections.abc import Iterator

import health_checks
from record import Call, Record, read_lines

from .jobs import StepRecord, where


@dataclasses.dataclass(eq=False)
class _Outcome(Call):
    def __str__(self) -> str:
        return where(self.result)


class _Attempt(Record):
    """The stepper writes only outcomes, so a call counts as begun at the last success before it."""

    def __init__(self, record: StepRecord, attempt: int) -> None:
        self.scenario, self.calls, self.lines = record.scenario, [], collections.defaultdict(list)
        self.events, self.stops, self.kills = (
            list(read_lines(record.folders[attempt] / name)) for name in ("events", "stops", "kills")
        )
        for life, lines in record.lives.items():
            began = lines[0]["time"]
            for line in lines if life[0] == attempt else ():
                self.lines[line["event"]].append(line | {"life": life[1:]})
                is_provisional = line["event"] == "call" and line["error"] == "none"
                if "error" in line and not is_provisional:
                    is_agreed = line["event"] in ("vote", "batch")
                    issue = {"time": began, "comm": "world@0" * is_agreed}
                    self.calls.append(_Outcome(life[1:], {}, issue, line))
                    began = line["time"] if is_agreed and line["error"] == "none" else began


def evictions_have_a_cause(record: StepRecord) -> Iterator[str]:
    for attempt in range(len(record.folders)):
        yield from health_checks.short_faults_evict_nobody(_Attempt(record, attempt))
