"""For `gridcast resume --prepare`: points ROMS's input file at the newest restart record that must be whole.

It prints the step from which the model will begin, and keeps the step at which it ends. It needs `ncdump` and `nccopy`.

ROMS would read a half-written record without a word. So only one is chosen that the model has gone on from. The next
attempt reads it from a copy, NAME_from_STEP.nc, and makes a new restart file. Your own input and initial file are kept
in the folder prepared-for-RUN.files.
"""
from __future__ import annotations

import argparse
import os
import re
import shutil
from pathlib import Path

from . import files, netcdf, roms_output
from .attempt import Model, Refusal, run_command, tell
from .roms_input import Input
from .roms_output import MEANS, SNAPSHOTS, outputs_of

SMALLEST_CHUNK_CACHE = 1 << 20  # HDF5's, for each variable.


class Roms(Model):
    COMMENT = "!"

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        netcdf.require_programs()

    def read(self, text: str) -> Input:
        return Input(text, str(self.path))

    def given(self) -> Input:
        return self.read(self.record.given)

    def last_attempts(self) -> Input:
        return self.read(self.record.inputs[0])

    def last_step(self) -> int:
        return self.first_step() + self.given().count("NTIMES")

    def step_to_print(self) -> int:
        """Whether ROMS reads ININAME at all with NRREC == 0 shows only in its restart file."""
        return super().step_to_print() if self.record.step is not None or self.given().count("NRREC") else 0

    def has_old_record(self) -> bool:
        mark = self.read(files.read(self.path)).path("RSTNAME").with_name(self.record_path.name)
        return files.exists(mark) and mark.stat().st_size == 0

    def start_of(self, text: str) -> str:
        given = self.read(text)
        kinds = (*SNAPSHOTS, *MEANS)
        numbers = ["NRREC", "DT", "DSTART", "TIME_REF", *(prefix + it for it in kinds for prefix in ("N", "NDEF"))]
        return ", ".join([*(f"{it} {given.number(it, 0)}" for it in numbers),
                          *(f"{it}NAME {given.word(f'{it}NAME', '-')}" for it in ("INI", "RST", *kinds))])

    def restarted(self, step: int) -> str:
        given = self.given()
        name, record = self.record.source
        # A first start leaves out what it is too short for, and a restart would look for that file.
        unused = {f"N{it}": 0 for it in (*SNAPSHOTS, *MEANS, "FLT")
                  if given.count(f"N{it}", 0) > given.count("NTIMES") and given.count("NRREC") == 0}
        return given.edited({"ININAME": name, "NRREC": record, "NTIMES": self.last_step() - step, "LDEFOUT": "F",
                             **unused})

    def steps_in(self, path: Path) -> dict[int, int]:
        return {} if netcdf.is_unbegun(path) else self.given().steps_in(netcdf.Times(path), path)

    def take_stock(self, has_run: bool) -> int:
        given = self.given()
        start, restarts, record = given.path("ININAME"), given.path("RSTNAME"), given.count("NRREC")
        for path in (restarts, *(it.name for it in outputs_of(given) if it.name and not it.steps_a_file)):
            if path.resolve() == start.resolve():
                raise Refusal(f"ROMS would overwrite its ININAME, {start}. Give ININAME a copy")
        if files.exists(restarts) and not has_run:
            raise Refusal(f"it has found {restarts}, which this run has not written. Move it away, and to go on from "
                          "it set ININAME and NRREC")
        self.record.found = {str(it): "" for it in restarts.parent.glob(f"{restarts.stem}_from_*")}
        first = 0  # With no initial file, the start can only be analytical.
        if record != 0 or files.exists(start):
            self.record.kept = [os.path.relpath(start, self.path.parent)]
            steps = given.steps_in(netcdf.Times(start), start)
            if not steps or record > len(steps):
                raise Refusal(f"{start} has no record {max(record, 1)}. Change NRREC")
            first = max(steps.values()) if record < 0 else steps[max(record, 1)]
        if not has_run:
            self.note_numbered_files(first, first + given.count("NTIMES"))
        return first

    def note_numbered_files(self, first: int, last: int) -> None:
        """One that the model would make anew could not be told from this run's own."""
        for output in (it for it in outputs_of(self.given()) if it.steps_a_file):
            begun = output.paths(first, first) if first % output.steps_a_file else []
            if in_the_way := [it for it in output.paths(first, last - 1) if it not in begun]:
                raise Refusal(f"it has found {in_the_way[0]}, which this run has not written, and would write again. "
                              "Move the earlier run's numbered files away")
            self.record.found.update({str(it): "" for it in output.paths(first, last)})

    def check(self) -> None:
        given, first, last, step = self.given(), self.first_step(), self.last_step(), self.record.step
        given.word("LDEFOUT")
        given.word("LcycleRST")
        if given.count("Ngrids", 1) != 1:
            raise Refusal(f"{self.path} must have Ngrids = 1: nested grids are not supported")
        if first < 0:
            raise Refusal(f"{self.path}: the start is {-first} steps before DSTART, so a restart would count its steps "
                          "anew. Set DSTART to the time of the start")
        roms_output.check(given, first, last, self.steps_in)
        if step is not None and step >= last:
            raise Refusal(f"{self.path}: the model is to end at step {last}, but the run has come to step {step}")
        if step is not None and (keyword := roms_output.obstacle_at(given, step, last)):
            raise Refusal(f"the run has come to step {step}, where a restart would now cut a period of {keyword} in "
                          "two. Undo the edit, or create a new run")

    def note_analytical_start(self, restarts: netcdf.Times) -> None:
        """A build with ANA_INITIAL starts at DSTART, whatever ININAME holds, unless it needs that for something."""
        if (self.given().count("NRREC") == 0 and re.search(r"\bANA_INITIAL\b", restarts.header)
                and ":ini_file = " not in restarts.header):
            self.record.starts[self.start_of(self.record.given)] = 0

    def whole_records(self, copy: Path, steps: dict[int, int], after: int) -> list[int]:
        """Newest first."""
        ran = self.last_attempts()
        records = sorted(steps, key=steps.__getitem__, reverse=True)
        # A classic file has a record's time first. So has a netCDF-4 file that fits into its cache.
        if not ran.is_true("LcycleRST") or netcdf.is_classic(copy) or copy.stat().st_size <= SMALLEST_CHUNK_CACHE:
            return records[1:]
        # Any other may have the next record's fields under the older time. But the history is written before that.
        for output in outputs_of(ran):
            paths = [it for it in output.paths(after, self.last_step()) if str(it) not in self.record.found]
            if output.kind in SNAPSHOTS and ran.count("NRST") % output.period == 0 and paths:
                reached = max(self.steps_in(paths[-1]).values(), default=self.last_step() if paths[1:] else 0)
                return records[:1] if reached > steps[records[0]] else records[1:]
        raise Refusal("nothing shows which record of a netCDF-4 restart file is whole. Set LcycleRST to F and remove "
                      f"{ran.path('RSTNAME')}, and the run goes on from step {after}")

    def lack_of_output(self, after: int, step: int) -> str:
        """A power cut may have lost records that were written before the restart's."""
        for output in outputs_of(self.given()):
            paths = output.paths(after, step - 1)
            due = range((after // output.period + 1) * output.period, step + 1, output.period)
            written = {it for path in paths for it in self.steps_in(path).values()}
            # A mean has the time of its period's middle.
            periods = {-(-it // output.period) * output.period for it in written}
            if paths and (missing := [it for it in due if it not in periods]):
                return f"{output.name} lacks its record of step {missing[0]}"
        return ""

    def choose(self) -> None:
        given, record = self.given(), self.record
        restarts = given.path("RSTNAME")
        if not files.exists(restarts) or netcdf.is_unbegun(restarts):
            return
        # Only the copy is looked at, so what is judged is what the model will read.
        copy = Path(shutil.copyfile(restarts, files.draft_of(restarts)))
        try:
            self.choose_from(copy, restarts)
        except OSError as error:
            raise OSError(f"{str(error).replace(copy.name, restarts.name)}. If {restarts} is damaged, remove it, and "
                          f"the run goes on from step {record.step or self.first_step()}") from None
        finally:
            copy.unlink(missing_ok=True)

    def choose_from(self, copy: Path, restarts: Path) -> None:
        given, record = self.given(), self.record
        times = netcdf.Times(copy)
        steps = given.steps_in(times, restarts)
        self.note_analytical_start(times)
        after, last = self.first_step() if record.step is None else record.step, self.last_step()
        for number in self.whole_records(copy, steps, after) if steps else ():
            step = steps[number]
            if not after < step < last:
                continue
            if keyword := roms_output.obstacle_at(given, step, last):
                tell(f"the record of step {step} lies within a period of {keyword}")
            elif lack := self.lack_of_output(after, step):
                tell(f"the record of step {step} is passed over, since {lack}")
            else:
                if self.steps_in(restarts).get(number) != step:
                    raise Refusal(f"{restarts} is still being written")
                files.sync(path for output in outputs_of(given) for path in output.paths(after, step))
                start = restarts.with_name(f"{restarts.stem}_from_{step}{restarts.suffix}")
                while str(start) in record.found:
                    start = start.with_name(f"{start.stem}a{start.suffix}")
                files.publish(copy, start)
                if self.last_attempts().is_true("LcycleRST"):  # Otherwise its records are output.
                    record.made.append(str(start))
                record.step, record.source = step, [str(start), str(number)]
                return

    def clear(self) -> None:
        given, record = self.given(), self.record
        step = self.first_step() if record.step is None else record.step
        if record.source and not files.exists(Path(record.source[0])):
            raise Refusal(f"{record.source[0]}, from which the run goes on, is missing. Put it back")
        for output in outputs_of(given):
            if record.step is None and given.is_true("LDEFOUT") and not output.steps_a_file:
                continue
            paths = output.paths(step, self.last_step())
            if output.steps_a_file:
                begun = output.paths(step, step) if step % output.steps_a_file else []
                files.move([it for it in paths if it not in begun and str(it) not in record.found], self.aside)
                paths = begun
            for path in paths if output.kind in MEANS else ():
                steps = self.steps_in(path)
                if (count := sum(it <= step for it in steps.values())) < len(steps):
                    netcdf.keep_records(path, count)
        files.move(filter(files.exists, [given.path("RSTNAME")]), self.aside)
        for name in set(record.made) - set(record.source):
            Path(name).unlink(missing_ok=True)
        record.made = [it for it in record.made if it in record.source]
        for name in record.kept if record.step is None else ():
            if not files.exists(self.path.parent / name):
                files.copy(self.copy_of(name), self.path.parent / name)

    def check_end(self) -> None:
        given, last = self.given(), self.last_step()
        restarts, period = given.path("RSTNAME"), given.count("NRST", 0)
        if files.exists(restarts) and not netcdf.is_unbegun(restarts):
            self.note_analytical_start(netcdf.Times(restarts))
            last = self.last_step()
        begin = self.first_step() if self.record.step is None else self.record.step
        written = [(it.period, it.paths(begin, last)[-1:]) for it in outputs_of(given) if it.kind in SNAPSHOTS]
        if 0 < period <= given.count("NTIMES"):
            written.append((period, [restarts]))
        for period, paths in written:
            due = last // period * period
            for path in paths if due > begin else ():
                reached = max(self.steps_in(path).values(), default=begin) if files.exists(path) else begin
                # After a blow-up, ROMS adds a restart record of that step.
                if reached < due or (path == restarts and reached != due):
                    raise Refusal(f"the model has stopped short of step {last}: {path} ends at step {reached}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("input", type=Path, help="the file that ROMS is given, such as roms.in")
    run_command(parser, lambda given: Roms(given.input))
