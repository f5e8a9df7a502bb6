"""The rules that all models share.

1. The first attempt's input is the user's own. A synced copy of it is kept, and of the files that it starts from.
2. What the folder holds before that is noted. Only what the run has written since is ever chosen, moved or removed.
3. A set-up that a restart would change is refused before the first step.
4. A later attempt's input is made from the user's, for the newest restart that is whole and changes no output. That
   restart is synced before the record names it, and the record before the input does. So a kill may come anywhere.
5. With no such restart, the folder is put back as it was, and the next attempt is a first one again.
6. An input that differs from what the last attempt had is the user's new one. It may not change start_of().
7. A file that cannot be read is an error, and nothing is changed for it.
"""
from __future__ import annotations

import abc
import argparse
import dataclasses
import json
import math
import os
import shlex
import sys
import time
from pathlib import Path
from typing import Callable

from . import files

FORMAT = 2  # In version 1 the record was an empty file, and the user's input was edited with no copy.
NOTICE = "Gridcast has pointed this file at a restart. Yours is in"


class Refusal(Exception):
    """Says what the user has to do."""


def tell(news: str) -> None:
    print(news, file=sys.stderr)


def nint(value: float) -> int:
    """Fortran's, which rounds a half away from zero."""
    return int(math.copysign(math.floor(abs(value) + 0.5), value))


@dataclasses.dataclass
class Record:
    """What a run's preparations remember, in the file prepared-for-RUN."""
    given: str  # The user's input.
    inputs: list[str]  # What the input file may hold with no edit: what the last attempt had, and then the next.
    starts: dict[str, int] = dataclasses.field(default_factory=dict)  # The step of each start_of() that it has had.
    found: dict[str, str] = dataclasses.field(default_factory=dict)  # Files of others, some with their digests.
    kept: list[str] = dataclasses.field(default_factory=list)  # The files of the first start.
    step: int | None = None  # Of the restart that was chosen,
    source: list[str] = dataclasses.field(default_factory=list)  # and where the model finds that.
    made: list[str] = dataclasses.field(default_factory=list)  # Files that were made for it and for earlier ones.
    copied: str = ""  # What the kept copy of the user's input holds.
    attempt: int = 1
    time: int = 0  # Which its file is given.
    format: int = FORMAT


class Model(abc.ABC):
    """One model's files, in one run."""
    COMMENT: str  # What begins a line that the model passes over.

    def __init__(self, path: Path) -> None:
        self.path = path
        self.run = os.environ.get("PREPARED_RUN", "hand")
        self.record_path = path.with_name(f"prepared-for-{self.run}")
        self.folder = path.with_name(f"prepared-for-{self.run}.files")
        self.aside = self.folder / "set-aside"
        self.record = Record("", [])

    @abc.abstractmethod
    def start_of(self, text: str) -> str:
        """The settings that no edit may change: where and when it starts, and where its output goes on."""

    @abc.abstractmethod
    def take_stock(self, has_run: bool) -> int:
        """Fills in `found` and `kept`, and returns the first step. With `has_run`, restarts are the run's own."""

    @abc.abstractmethod
    def check(self) -> None:
        """Refuses an input that a restart would change."""

    @abc.abstractmethod
    def choose(self) -> None:
        """Fills in `step`, `source` and `made` if the last attempt has left a better restart, and syncs that."""

    @abc.abstractmethod
    def clear(self) -> None:
        """Takes what earlier attempts have written after the chosen step out of the next one's way."""

    @abc.abstractmethod
    def restarted(self, step: int) -> str:
        """The user's input, for the chosen restart."""

    @abc.abstractmethod
    def check_end(self) -> None:
        """Refuses unless the model has come to its last step."""

    def first_step(self) -> int:
        return self.record.starts[self.start_of(self.record.given)]

    def step_to_print(self) -> int:
        return max(self.first_step() if self.record.step is None else self.record.step, 0)

    def has_old_record(self) -> bool:
        return files.exists(self.record_path)

    def copy_of(self, name: str) -> Path:
        """Of a file of the first start."""
        return self.folder / "start" / Path(name).name

    def save(self) -> None:
        self.record.time = int(time.time()) - 1
        files.write(self.record_path, json.dumps(dataclasses.asdict(self.record), indent=1).encode())
        os.utime(self.record_path, (self.record.time, self.record.time))

    def has_own_times(self) -> bool:
        """Whether the files' times are those of their writing. A copy of the folder may have lost them."""
        return self.record_path.stat().st_mtime == self.record.time

    def load(self) -> bool:
        content = self.record_path.read_bytes() if files.exists(self.record_path) else b""
        if content:
            fields = json.loads(content)
            if fields.get("format") != FORMAT:
                raise Refusal(f"{self.record_path} is of a later release of Gridcast. Use that")
            self.record = Record(**fields)
        return bool(content)

    def keep_input(self, text: str) -> None:
        self.record.given = text
        kept = self.folder / self.path.name
        files.write(kept.with_name(kept.name + ".edited") if NOTICE in text else kept, text.encode(files.ENCODING))
        if NOTICE not in text:
            self.record.copied = text

    def begin(self, text: str, has_run: bool = False) -> None:
        if NOTICE in text:
            own = text.partition(NOTICE)[2].partition("\n")[0].strip()
            raise Refusal(f"{self.path} points at a restart of an earlier run. For the first start, copy "
                          f"{self.path.parent / own} over it. To begin from that restart, delete the line that names "
                          "Gridcast")
        self.record = Record(text, [text], attempt=self.record.attempt)
        self.record.starts[self.start_of(text)] = self.take_stock(has_run)
        self.check()
        self.keep_input(text)
        for name in self.record.kept:
            files.copy(self.path.parent / name, self.copy_of(name))
        files.sync(self.path.parent / name for name in self.record.kept)
        self.save()

    def take_edit(self, text: str, step: int) -> None:
        starts, newest = self.record.starts, self.start_of(self.restarted(step))
        starts.setdefault(newest, step)
        if self.start_of(text) not in (next(iter(starts)), newest, *map(self.start_of, self.record.inputs)):
            known = {it for start in (newest, self.start_of(self.record.given)) for it in start.split(", ")}
            news = ", ".join(it for it in self.start_of(text).split(", ") if it not in known)
            raise Refusal(f"{self.path} now has another start, timestep or layout of its output ({news}), but the run "
                          f"has come to step {step}. Undo that, or create a new run")
        self.record.given = text
        self.check()
        self.keep_input(text)
        tell(f"{self.path} has been edited, and that holds from step {step} on")

    def prepare(self) -> int:
        text = files.read(self.path)
        if not self.load():
            # By hand there is no run to ask, and version 1 has claimed the folder but noted nothing.
            has_run = self.run == "hand" or self.has_old_record()
            self.begin(text, has_run)
            if not has_run:
                return self.step_to_print()
        record, kept = self.record, self.folder / self.path.name
        if record.copied and files.exists(kept) and files.read(kept) not in (record.copied, text):
            raise Refusal(f"{kept} has been edited, but is only a copy. Copy it over {self.path}, or remove it")
        self.choose()
        self.save()
        if record.step is not None:  # The model's other files may have been edited too.
            self.check() if text in record.inputs else self.take_edit(text, record.step)
        self.clear()
        record.attempt += 1
        if record.step is None:
            self.begin(text)
            return self.step_to_print()

        lines = [line for line in self.restarted(record.step).split("\n") if NOTICE not in line]
        new = "\n".join([f"{self.COMMENT} {NOTICE} {self.folder.name}/{self.path.name}", *lines])
        record.starts[self.start_of(new)] = record.step
        record.inputs = [text, new]
        self.save()
        files.write(self.path, new.encode(files.ENCODING))
        record.inputs = [new]
        self.save()
        return self.step_to_print()

    def finish(self) -> None:
        if not self.load():
            raise Refusal(f"{self.record_path} is missing")
        self.check_end()


def run_command(parser: argparse.ArgumentParser, model_for: Callable[[argparse.Namespace], Model]) -> None:
    parser.add_argument("--check-end", action="store_true", help="only fail unless the model has made its last step")
    given = parser.parse_args()
    try:
        model = model_for(given)
        if given.check_end:
            return model.finish()
        step = model.prepare()
    except (OSError, ValueError, Refusal) as error:
        sys.exit(f"{parser.prog}: {error}")
    if "PREPARED_RUN" in os.environ:
        words = [sys.executable, os.path.abspath(sys.argv[0]), "--check-end", *sys.argv[1:]]
        tell(f"check the end with: cd {shlex.quote(os.getcwd())} && {shlex.join(words)}")
    print(step)
