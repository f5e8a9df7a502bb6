"""For `gridcast resume --prepare`: points MITgcm's `data` at the newest whole pickups that this run has written.

It prints the step from which the model will begin, and keeps the step at which it ends. Your own `data`, the first
start's pickups and earlier attempts' logs are kept in the folder prepared-for-RUN.files.
"""
from __future__ import annotations

import argparse
import collections
import filecmp
import os
import re
from pathlib import Path

from . import files, mitgcm_floats
from .attempt import Model, Refusal, run_command, tell
from .mitgcm_pickups import FLOATS, ROLLING, Layout, Meta, Name, NotWhole
from .mitgcm_setup import Setup

LOG = re.compile(r"STD(OUT|ERR)\.\d+")


class Mitgcm(Model):
    COMMENT = "#"

    def __init__(self, folder: Path, tiles: int | None) -> None:
        super().__init__(folder / "data")
        self.here, self.tiles = folder, tiles
        self.snapshots = self.folder / "snapshots"

    def setup(self) -> Setup:
        return Setup(self.record.given, self.here)

    def start_of(self, text: str) -> str:
        return Setup(text, self.here).start()

    def restarted(self, step: int) -> str:
        return self.setup().restarted(step)

    def names(self) -> list[Name]:
        return sorted(filter(None, map(Name.of, os.listdir(self.here))))

    def paths(self, names: list[Name]) -> list[Path]:
        return [self.here / str(it) for it in names]

    def sets(self) -> dict[str, list[Name]]:
        found = collections.defaultdict(list)
        for name in filter(Name.is_pickup, self.names()):
            found[name.suffix].append(name)
        return found

    def is_unchanged(self, name: str) -> bool:
        """Since before the run. What has no digest is nothing that the model overwrites."""
        digest = self.record.found.get(name)
        return digest is not None and (not digest or digest == files.digest(self.here / name))

    def own_of(self, names: list[Name]) -> list[Name]:
        """Of one set. The model overwrites others' pickups too, and then their .meta files change."""
        metas = {it: not self.is_unchanged(str(it)) for it in names if it.end == "meta"}
        return [it for it in names if str(it) not in self.record.found
                or metas.get(it._replace(end="meta"), any(metas.values()))]

    def outputs(self) -> list[Name]:
        return [it for it in self.names() if not it.is_pickup()]

    def own_logs(self) -> list[Path]:
        return [it for it in sorted(self.here.iterdir()) if LOG.fullmatch(it.name) and not self.is_unchanged(it.name)]

    def take_stock(self, has_run: bool) -> int:
        setup = self.setup()
        start = "" if setup.is_cold else setup.named_suffix or setup.suffix_at(setup.first)
        first, last = setup.suffix_at(setup.first), setup.suffix_at(setup.last)
        for suffix, names in self.sets().items():
            is_ahead = suffix.isdigit() and len(suffix) == len(first) and suffix > first
            step = self.step_if_whole(setup, names) if suffix in ROLLING else None
            is_in_the_way = setup.first < step <= setup.last if step is not None else is_ahead and suffix <= last
            if has_run and (is_ahead or is_in_the_way or (suffix in ROLLING and (suffix != start or step is None))):
                if suffix == start:  # Version 1 has let the model overwrite it.
                    self.record.source = [suffix]
                continue
            if is_in_the_way and suffix != start and not (suffix in ROLLING and start in ROLLING):
                raise Refusal(f"it has found {names[0]}, which this run has not written. Move those pickups away, or "
                              "name them as the start")
            for name in names:
                may_change = name.end == "meta" and (is_ahead or suffix in ROLLING)
                self.record.found[str(name)] = files.digest(self.here / str(name)) if may_change else ""
            if suffix == start:
                self.record.kept = [str(it) for it in names]
        if not has_run:
            self.record.found.update({it.name: files.digest(it) for it in self.own_logs()})
        return setup.first

    def check(self) -> None:
        setup = self.setup()
        setup.check()
        Layout(setup, self.tiles).check(setup)
        step = self.record.step
        if step is not None and step > setup.last:
            raise Refusal(f"data: the model is to end at step {setup.last}, but the run has come to step {step}")
        if step is not None and step > setup.first and (setting := setup.obstacle_at(step)):
            raise Refusal(f"the run has come to step {step}, where a restart would now cut a period of {setting} in "
                          "two. Undo the edit, or create a new run")

    def step_if_whole(self, setup: Setup, names: list[Name]) -> int | None:
        try:
            return Layout(setup, self.tiles).step_of(names)
        except NotWhole:
            return None

    def whole_sets(self, setup: Setup, after: int) -> list[tuple[int, list[Name]]]:
        """The run's own, newest first. It reads no further back than the two newest lasting ones that will do."""
        layout, sets = Layout(setup, self.tiles), self.sets()
        lasting = [it for it in sets if it.isdigit() and setup.suffix_at(after) < it <= setup.suffix_at(setup.last)]
        whole: list[tuple[int, list[Name]]] = []
        for suffix in [*ROLLING, *sorted(lasting, reverse=True)]:
            if sum(it[0].suffix not in ROLLING and not setup.obstacle_at(step) for step, it in whole) == 2:
                break
            names = self.own_of(sets.get(suffix, []))
            try:
                step = layout.step_of(names) if names else after
            except NotWhole as why:
                tell(f"the pickups {suffix} are not whole: {why}")
                continue
            if after < step <= setup.last and suffix in (*ROLLING, setup.suffix_at(step)):
                whole.append((step, names))
        return sorted(whole, key=lambda it: (it[0], it[1][0].suffix not in ROLLING), reverse=True)

    def was_being_overwritten(self, names: list[Name]) -> bool:
        """This shows it even if a power cut has lost the other rolling set."""
        metas = self.paths([it for it in names if it.end == "meta" and it.kind != FLOATS])
        return self.has_own_times() and any(
            it.with_suffix(".data").stat().st_mtime_ns > it.stat().st_mtime_ns for it in metas)

    def best_set(self, setup: Setup, after: int) -> tuple[int, list[Name]] | None:
        whole = self.whole_sets(setup, after)
        # The older rolling set may be half overwritten, with all its .meta files still as they were.
        rolling = [self.step_if_whole(setup, self.sets().get(it, [])) or 0 for it in ROLLING]
        newest_rolling = max(it if it <= setup.last else 0 for it in rolling)
        for at, (step, names) in enumerate(whole):
            if names[0].suffix in ROLLING and (step < newest_rolling or self.was_being_overwritten(names)):
                tell(f"the pickups {names[0].suffix} may be half overwritten")
                continue
            if setting := setup.obstacle_at(step):
                tell(f"the pickups of step {step} lie within a period of {setting}")
                continue
            older: list[Name] = next((it for _, it in whole[at + 1:] if it[0].suffix not in ROLLING), [])
            try:
                Layout(setup, self.tiles).compare(names, older)
                return step, names
            except NotWhole as why:
                tell(f"the pickups {names[0].suffix} are not whole: {why}")
        return None

    def choose(self) -> None:
        record, setup = self.record, self.setup()
        self.put_snapshots_back()
        after = setup.first if record.step is None else record.step
        best = self.best_set(setup, after)
        if best is None:
            if record.step is None and record.source:
                raise Refusal(f"the model has overwritten its start, the pickups {record.source[0]}, and has left no "
                              "whole ones. Put them back, and create a new run")
            return
        step, names = best
        since, suffix = setup.suffix_at(after), setup.suffix_at(step)
        files.sync(self.paths([*names, *(it for it in self.outputs() if since <= it.suffix <= suffix)]))
        files.sync([*self.own_logs(), *mitgcm_floats.files_in(self.here)])
        if names[0].suffix in ROLLING:  # Each attempt overwrites those from ckptA on, so they get their step's name.
            self.set_aside(self.sets().get(suffix, []))
            kinds = Layout(setup, self.tiles).last_kinds
            for name in sorted(names, key=lambda it: (it.kind in kinds, it.end)):  # It is whole only at the end.
                os.link((self.here / str(name)).resolve(), self.here / str(name._replace(suffix=suffix)))
            files.sync([self.here])
            record.made.append(suffix)
        record.step, record.source = step, [suffix]

    def set_aside(self, names: list[Name]) -> None:
        """A .meta outlasts its .data, so what a kill leaves is not whole, and still shows whose it is."""
        described = {it._replace(end="data") for it in names if it.end == "meta" and it.kind != FLOATS}
        files.move(self.paths(sorted(names, key=lambda it: (it not in described, it.end))), self.aside)

    def clear(self) -> None:
        record, setup = self.record, self.setup()
        step = setup.first if record.step is None else record.step
        suffix = setup.suffix_at(step)
        sets = self.sets()
        if record.step is not None and self.step_if_whole(setup, self.own_of(sets[suffix])) != step:
            raise Refusal(f"the pickups {suffix}, from which the run goes on, are no longer whole. Put them back, or "
                          "create a new run from earlier ones")
        is_replaced = record.step is None and self.is_start_replaced(setup)
        start = {Name.of(it) for it in record.kept} if record.step is None else set()
        last = setup.suffix_at(setup.last)
        for its_suffix, names in sets.items():
            if its_suffix in ROLLING or (its_suffix.isdigit() and suffix < its_suffix <= last):
                self.set_aside([it for it in self.own_of(names) if it not in start])
        for old in set(record.made) - {suffix}:
            self.set_aside(sets.get(old, []))
        record.made = [it for it in record.made if it == suffix]
        if record.step is None and not is_replaced:
            self.put_start_back(setup)
        if setup.packages.is_true("useFLT"):
            for path in mitgcm_floats.files_in(self.here):
                mitgcm_floats.cut_after(path, setup, step)
        files.move(self.own_logs(), self.folder / f"logs-of-attempt-{record.attempt}")
        if record.step is not None:
            self.keep_snapshots(suffix)

    def is_start_replaced(self, setup: Setup) -> bool:
        """By the user, with pickups of a step that this run cannot have written."""
        names = list(filter(None, map(Name.of, self.record.kept)))
        if not all(files.exists(it) for it in self.paths(names)):
            return False
        step = self.step_if_whole(setup, names)
        return step is not None and not setup.first < step <= setup.last and bool(self.own_of(names))

    def put_start_back(self, setup: Setup) -> None:
        for name in filter(None, map(Name.of, self.record.kept)):
            path, copy = self.here / str(name), self.copy_of(str(name))
            is_written_by_model = name.suffix in ROLLING or (
                setup.suffix_at(setup.first) < name.suffix <= setup.suffix_at(setup.last))
            if not files.exists(path) or (is_written_by_model and not filecmp.cmp(path, copy, shallow=False)):
                tell(f"{name} is put back as it was before the first attempt")
                self.set_aside([name] if files.exists(path) else [])
                files.copy(copy, path)

    def states_of(self, suffix: str) -> list[Name]:
        """No diagnostics are written at a start, and a snapshot among them comes a step after its name's."""
        diagnostics = self.setup().diagnostics()
        return [it for it in self.outputs() if it.suffix == suffix and it.kind not in diagnostics]

    def keep_snapshots(self, suffix: str) -> None:
        """MITgcm writes its state as it starts, also over the files of that step, and has not computed all of it."""
        for path in self.paths(self.states_of(suffix)):
            files.copy(path, self.snapshots / path.name)
        files.write(self.snapshots / "suffix", suffix.encode())

    def put_snapshots_back(self) -> None:
        if not files.exists(self.snapshots):
            return
        copies = [it for it in self.snapshots.iterdir() if Name.of(it.name)]
        if files.exists(all_copied := self.snapshots / "suffix"):
            suffix, kept = files.read(all_copied), {it.name for it in copies}
            # A restart writes only what the first start has.
            first = self.setup().suffix_at(next(iter(self.record.starts.values())))
            kinds = {it.kind for it in self.states_of(first)}
            self.set_aside([it for it in self.states_of(suffix) if it.kind in kinds and str(it) not in kept])
            all_copied.unlink()
            files.sync([self.snapshots])
        files.move(copies, self.here)

    def check_end(self) -> None:
        has_said_so = False
        for path in self.own_logs():
            log = path.read_bytes()
            # The other processes may still be writing theirs.
            tells_the_end = path.name.rstrip("0") == "STDOUT." and b"execution environment starting up" in log
            if b"ABNORMAL END" in log or (tells_the_end and b"Execution ended Normally" not in log):
                raise Refusal(f"the model has not ended normally. See {path.name}, which the next attempt moves to "
                              f"{self.folder.name}")
            has_said_so = has_said_so or tells_the_end
        if not has_said_so:
            self.check_last_pickups(self.setup())
        self.put_snapshots_back()

    def check_last_pickups(self, setup: Setup) -> None:
        due = max((*setup.lasting_steps, *setup.rolling_steps), default=setup.first)
        if setup.times.is_true("writePickupAtEnd"):
            due = setup.last
        if due > (setup.first if self.record.step is None else self.record.step):
            kind = Layout(setup, self.tiles).last_kinds[0]
            metas = [it for it in self.names() if (it.kind, it.end) == (kind, "meta")
                     and it.suffix in (*ROLLING, setup.suffix_at(due))]
            try:
                steps = [Meta.read(path).step for path in self.paths(metas)]
            except NotWhole as why:
                raise Refusal(f"the model has stopped in its last pickups: {why}") from None
            if not {due, setup.last} & set(steps):
                raise Refusal(f"the model has stopped short of step {setup.last}: it wrote no pickups of step {due}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", nargs="?", default=".", type=Path, help="that has `data` and the pickups")
    parser.add_argument("--tiles", type=int, help="how many a set has, if they and blankList do not fill its domain")
    run_command(parser, lambda given: Mitgcm(given.folder, given.tiles))
