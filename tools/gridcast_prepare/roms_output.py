"""ROMS's output files, and the steps at which a restart goes on with them rightly (output.F, def_his.F, def_avg.F).

ROMS finds its place in a file by the steps since DSTART. Only in a file of means does it append, unless their period
is NRST. With NDEFHIS and the like it counts its files from NTIMES, which is right only from the start of a file.
"""
from __future__ import annotations

import dataclasses
from pathlib import Path
from typing import Callable

from . import files
from .attempt import Refusal
from .roms_input import Input

SNAPSHOTS, MEANS = ("HIS", "QCK", "STA", "XTR"), ("AVG", "DIA")


@dataclasses.dataclass
class Output:
    kind: str
    period: int
    steps_a_file: int  # 0 if there is one file.
    name: Path | None
    earliest: int  # Before this step, its means have not begun.

    def paths(self, after: int, last: int) -> list[Path]:
        """Those that exist and have records of these steps, in order."""
        if self.name is None:
            return []
        each = self.steps_a_file
        numbers = range(after // each + 1, last // each + 2) if each else ()
        paths = [self.name.with_name(f"{self.name.stem}_{it:04}{self.name.suffix}") for it in numbers]
        return list(filter(files.exists, paths if each else [self.name]))

    def obstacle_at(self, step: int, first: int, last: int) -> str:
        """The keyword whose period a restart at this step would cut, if any."""
        if self.steps_a_file and step % self.steps_a_file:
            return f"NDEF{self.kind}"
        if step < self.earliest:
            return f"NTS{self.kind}"
        return f"N{self.kind}" if step % self.period and first // self.period < last // self.period else ""


def is_in_use(given: Input, kind: str) -> bool:
    """Every input has all these keywords, and only the build knows its options. But some need a further file."""
    if kind in ("STA", "FLT"):
        keyword = "SPOSNAM" if kind == "STA" else "FPOSNAM"
        if keyword not in given.words or not files.exists(given.path(keyword)):
            return False
    if kind == "XTR" and not given.count("ExtractFlag", 0):
        return False
    period = given.count(f"N{kind}", 0)
    return period > 0 and (period <= given.count("NTIMES") or given.count("NRREC") != 0)


def outputs_of(given: Input) -> list[Output]:
    return [Output(kind, given.count(f"N{kind}"), given.count(f"NDEF{kind}", 0),
                   given.path(f"{kind}NAME") if f"{kind}NAME" in given.words else None,
                   given.count(f"NTS{kind}", 1) - 1)
            for kind in (*SNAPSHOTS, *MEANS) if is_in_use(given, kind)]


def obstacle_at(given: Input, step: int, last: int) -> str:
    first = last - given.count("NTIMES")
    return next(filter(None, (it.obstacle_at(step, first, last) for it in outputs_of(given))), "")


def check(given: Input, first: int, last: int, steps_in: Callable[[Path], dict[int, int]]) -> None:
    period = given.count("NRST", 0)
    restarts = range((first // period + 1) * period, last - period + 1, period) if period > 0 else range(0)
    if not restarts:
        return
    if is_in_use(given, "FLT"):
        raise Refusal(f"{given.name}: a restart would release the floats again. Set NFLT to 0")
    for output in outputs_of(given):
        kind = output.kind
        unless = "" if kind == "HIS" else f", or set N{kind} to 0 if the model writes no such file"
        if kind in MEANS and output.period == 1:
            raise Refusal(f"{given.name}: with N{kind} == 1, a restart would write a record twice. Raise it{unless}")
        counts_from_dstart = not output.steps_a_file and (kind in SNAPSHOTS or output.period == period)
        if counts_from_dstart and first != 0 and (given.is_true("LDEFOUT") or any(
                min(steps_in(path).values(), default=first) > output.period for path in output.paths(first, last))):
            other_way = "" if kind == "STA" else f"set NDEF{kind} to a multiple of N{kind} that divides {first}, or "
            raise Refusal(f"{given.name}: {kind}NAME begins after DSTART, so a restart would write its records in the "
                          f"wrong place. Either {other_way}set DSTART to the time at which it begins{unless}")
    # Two records take turns, so each must do. Where all are kept, one is enough.
    obstacles = ((step, obstacle_at(given, step, last)) for step in restarts)
    if given.is_true("LcycleRST") or all(obstacle_at(given, step, last) for step in restarts):
        if found := next((it for it in obstacles if it[1]), None):
            raise Refusal(f"{given.name}: a restart at step {found[0]} would cut a period of {found[1]} in two. Make "
                          f"NRST a multiple of {found[1]}")
