"""What MITgcm makes of its parameter files: its steps, when it writes, and where it can restart unchanged."""
from __future__ import annotations

import datetime
import functools
import itertools
import math
from pathlib import Path
from typing import Container, Iterator, NamedTuple

from . import files
from .attempt import Refusal, nint
from .namelist import Group

DAY = 86400
MONTHS_OF_PERIODS = ((30 * DAY, 31 * DAY, 1), (360 * DAY, 370 * DAY, 12))  # With calendarDumps (cal_time2dump.F).
UNITS_OF_SUFFIXES = {1: 0.01, 2: 1, 3: 360, 4: 3600}  # In seconds, by rwSuffixType (rw_get_suffix.F).
PACKAGES_THAT_CANNOT_RESTART = {
    "useRunClock": "ends the model before its last step",
    "useFIZHI": "keeps its date in a file that it overwrites",
    "useMATRIX": "counts its periods from each start",
    "useCoupler": "needs the other component to restart at the same step",
    **dict.fromkeys(("useECCO", "useCTRL", "usePROFILES", "useOBSFIT"), "covers only the steps since the last start"),
}


class Period(NamedTuple):
    """Something that a restart would cut in two, unless that is at one of its ends."""
    setting: str
    ends: Container[int]


class Setup:
    def __init__(self, text: str, folder: Path) -> None:
        self.folder = folder
        self.parm01 = Group(text, "data", "PARM01")
        self.times = Group(text, "data", "PARM03", after=Group(text, "data", "PARM02", after=self.parm01))
        self.packages = self.group("data.pkg", "PACKAGES")
        self.named_suffix = self.times.string("pickupSuff")[:10]
        self._work_out_steps()

    def group(self, file: str, name: str) -> Group:
        path = self.folder / file
        return Group(files.read(path) if files.exists(path) else "", file, name)

    def package(self, switch: str, file: str, name: str) -> Group:
        return self.group(file, name) if self.packages.is_true(switch) else Group("", file, name)

    def _work_out_steps(self) -> None:
        """As ini_parms.F does."""
        number = self.times.number
        steps = [*map(number, ("deltaTClock", "deltaT", "deltaTtracer")), self.times.numbers("dTtracerLev").get(1, 0),
                 *map(number, ("deltaTMom", "deltaTFreeSurf"))]
        self.dt = next(filter(None, steps), 0)
        if self.dt <= 0:
            raise Refusal("data: the group PARM03 gives no deltaT")
        self.base, self.first = number("baseTime"), nint(number("nIter0", -1))
        start = number("startTime", self.time_at(max(self.first, 0)))
        if self.first == -1:
            self.first = nint((start - self.base) / self.dt)
        elif self.base == 0:
            self.base = start - self.dt * self.first
        ends = {"nTimeSteps": self.first + nint(number("nTimeSteps")), "nEndIter": nint(number("nEndIter")),
                "endTime": self.first + nint((number("endTime") - start) / self.dt)}
        ends = {name: step for name, step in ends.items() if number(name)}
        if len(set(ends.values())) > 1:
            steps_by = ", ".join(f"step {step} by {name}" for name, step in ends.items())
            raise Refusal(f"data: the model is to end at {steps_by}. Keep one of these settings")
        self.last = max(ends.values(), default=self.first)
        if self.last < self.first:
            raise Refusal(f"data: the model is to end at step {self.last}, before its start at step {self.first}")
        self.is_cold = self.first == 0 and not self.named_suffix

    def time_at(self, step: int) -> float:
        return self.base + self.dt * step

    def suffix_at(self, step: int) -> str:
        unit = UNITS_OF_SUFFIXES.get(nint(self.times.number("rwSuffixType")))
        return f"{nint(self.time_at(step) / unit) if unit else step:010}"

    def start(self) -> str:
        return (f"step {self.first} of {self.dt} s from time {self.base}, with pickups "
                f"{self.named_suffix or self.suffix_at(self.first)}")

    def restarted(self, step: int) -> str:
        settings = {"nIter0": str(step)}
        if self.base:
            settings["baseTime"] = repr(self.base)
        if self.times.number("nTimeSteps") or step == self.last:
            settings["nEndIter"] = str(self.last)
        # The last of these says what the first start's pickups lack, as usePickupBeforeC54 does.
        without = ["startTime", "nTimeSteps", "pickupSuff", "startFromPickupAB2"]
        text = self.times.edited([*without, "endTime"] if step == self.last else without, settings)
        if self.parm01.is_true("usePickupBeforeC54"):
            text = Group(text, "data", "PARM01").edited(["usePickupBeforeC54"], {})
        new = Setup(text, self.folder)
        if (new.first, new.last, new.base, new.dt) != (step, self.last, self.base, self.dt):
            raise Refusal(f"data: a restart at step {step} would end at step {new.last}. Give the end by nEndIter")
        return text

    def _month_starts(self, calendar: Group, months: int) -> Iterator[float]:
        date, clock = nint(calendar.number("startDate_1")), nint(calendar.number("startDate_2"))
        kind = calendar.string("TheCalendar", "gregorian")

        def day_of(year: int, month: int) -> int:
            if kind == "model":
                return 360 * year + 30 * month
            if kind == "noLeapYear":
                return 365 * year + datetime.date(1, month, 1).toordinal()
            return datetime.date(year, month, 1).toordinal()

        origin = (day_of(date // 10000, date // 100 % 100) + date % 100 - 1) * DAY
        origin += clock // 10000 * 3600 + clock // 100 % 100 * 60 + clock % 100
        for month in itertools.count(date // 10000 * 12, months):
            yield day_of(month // 12, month % 12 + 1) * DAY - origin

    def steps_of(self, period: float, phase: float = 0, has_calendar: bool = True) -> range | set[int]:
        """From the first step to the last, those that end a period of so many seconds (diff_phase_multiple.F)."""
        every = range(self.first, self.last + 1)
        if period <= self.dt:
            return every if period > 0 else set()
        begin, end = self.time_at(self.first - 1), self.time_at(self.last + 1)
        uses_calendar = has_calendar and (self.packages.is_true("useCAL") or self.packages.is_true("useEXF"))
        calendar = self.group("data.cal", "CAL_NML") if uses_calendar else None
        for least, most, months in MONTHS_OF_PERIODS:
            if calendar and calendar.is_true("calendarDumps") and least <= period <= most:
                times = (it + math.fmod(phase, period) for it in self._month_starts(calendar, months))
                steps = {math.ceil((it - self.base) / self.dt) for it in itertools.takewhile(lambda t: t < end, times)}
                return {it for it in steps if it in every and self.time_at(it) + period / 2 >= phase}
        counts = range(math.floor((begin - phase) / period), math.ceil((end - phase) / period) + 1)
        steps = {math.ceil((phase + it * period - self.base) / self.dt - 0.5) for it in counts}
        return {it for it in steps if it in every and not 0 <= self.time_at(it) < phase - self.dt}

    @functools.cached_property
    def lasting_steps(self) -> range | set[int]:
        return self.steps_of(self.times.number("pChkptFreq"))

    @functools.cached_property
    def rolling_steps(self) -> set[int]:
        return {it for it in self.steps_of(self.times.number("chkptFreq")) if it not in self.lasting_steps}

    def _means(self) -> Iterator[tuple[str, float, float]]:
        yield "taveFreq in data", self.times.number("taveFreq"), 0
        for name, periods, phases in (("DIAGNOSTICS_LIST", "frequency", "timePhase"),
                                      ("DIAG_STATIS_PARMS", "stat_freq", "stat_phase")):
            group = self.package("useDiagnostics", "data.diagnostics", name)
            for at, period in group.numbers(periods).items():
                yield f"{periods}({at}) in data.diagnostics", period, group.numbers(phases).get(at, 0)

    @functools.cached_property
    def periods(self) -> list[Period]:
        """No pickup holds a mean's running sum."""
        found = []
        writes_at_end = self.package("useDiagnostics", "data.diagnostics", "DIAGNOSTICS_LIST").is_true("dumpAtLast")
        for setting, period, phase in self._means():
            if period > self.dt or (period == 0 and writes_at_end and "data.diagnostics" in setting):
                ends = set(self.steps_of(period, phase))
                if writes_at_end or ends - {self.first}:  # Or the run never writes it.
                    found.append(Period(setting, ends))
        if period := self.package("useKPP", "data.kpp", "KPP_PARM01").number("kpp_freq"):
            found.append(Period("kpp_freq in data.kpp", self.steps_of(period, has_calendar=False)))
        if count := nint(self.package("usePTRACERS", "data.longstep", "LONGSTEP_PARM01").number("LS_nIter")):
            found.append(Period("LS_nIter in data.longstep", range(0, self.last, count)))
        return found

    def diagnostics(self) -> set[str]:
        """The names of their files."""
        names = self.package("useDiagnostics", "data.diagnostics", "DIAGNOSTICS_LIST").elements("fileName")
        return {it.strip("'\" ") for it in names.values()}

    def obstacle_at(self, step: int) -> str:
        """The setting whose period a restart at this step would cut, if any."""
        return next((it.setting for it in self.periods if step < self.last and step not in it.ends), "")

    def check(self) -> None:
        for switch, why in PACKAGES_THAT_CANNOT_RESTART.items():
            if self.packages.is_true(switch):
                raise Refusal(f"data.pkg: turn {switch} off, since that package {why}")
        if self.parm01.is_true("globalFiles") and not self.parm01.is_true("useSingleCpuIO"):
            raise Refusal("data: with globalFiles, nothing shows that all processes have written. Use useSingleCpuIO")
        if Group(self.times.text, "data", "PARM05", after=self.times).string("mdsioLocalDir"):
            raise Refusal("data: take mdsioLocalDir out, since a restart needs all pickups in this folder")
        netcdf = self.package("useMNC", "data.mnc", "MNC_01")
        if netcdf.is_true("pickup_write_mnc") or netcdf.is_true("pickup_read_mnc"):
            raise Refusal("data.mnc: turn pickup_write_mnc and pickup_read_mnc off, since only binary pickups show "
                          "that they are whole")
        if self.packages.is_true("useMNC") and not (netcdf.is_true("mnc_use_outdir")
                                                    and netcdf.is_true("mnc_outdir_num", True)):
            raise Refusal("data.mnc: set mnc_use_outdir and mnc_outdir_num, or a restart would write into the last "
                          "attempt's files")
        trends = self.package("useEXF", "data.exf", "EXF_NML_03")
        ice = self.package("useStreamIce", "data.streamice", "STREAMICE_PARM01")
        for group, name in [*((trends, it) for it in trends.names() if it.endswith("_slope")),
                            (ice, "streamice_forcing_period")]:
            if group.number(name):
                raise Refusal(f"{group.file}: take {name} out, since that forcing counts its time from each start")
        self._check_periods()

    def _check_periods(self) -> None:
        """A rolling set is overwritten, so all of those must do. One lasting set is enough."""
        lasting = [it for it in self.lasting_steps if self.first < it < self.last]
        rolling = sorted(it for it in self.rolling_steps if self.first < it < self.last)
        if any(not self.obstacle_at(it) for it in lasting):
            return
        if cut := next(filter(self.obstacle_at, rolling or lasting), None):
            raise Refusal(f"a restart from the pickups of step {cut} would cut a period of {self.obstacle_at(cut)} in "
                          f"two. Make {'chkptFreq' if rolling else 'pChkptFreq'} in data a multiple of that period")
