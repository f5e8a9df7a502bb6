"""A file like roms.in, read as ROMS reads it (decode_line in inp_decode.F), and what ROMS makes of its times."""
from __future__ import annotations

import datetime
import re
from pathlib import Path
from typing import Mapping

from . import files
from .attempt import Refusal, nint
from .netcdf import Times

DAY = 86400
LONGEST_LINE = 256
OTHER_CALENDARS = {-1: ((1, 1, 1), (0, 12, 30)), -2: ((1968, 5, 23),)}  # By TIME_REF: the dates that are its own.


class Input:
    """Of a keyword that is given twice, the last counts. A line without one goes on with the last keyword's values."""

    def __init__(self, text: str, name: str) -> None:
        self.lines, self.name = text.split("\n"), name
        self.words: dict[str, list[str]] = {}
        self.places: list[tuple[str, int, int, int]] = []  # A keyword, its line, and where its values are there.
        keyword = ""
        for number, line in enumerate(self.lines):
            seen = re.sub(r"[\x00-\x1f]", " ", line[:LONGEST_LINE]).partition("!")[0]
            before, has_keyword, values = seen.rpartition("=")
            words = list(re.finditer("[^ ]+", re.split(r"[\\|]", values)[0]))
            if has_keyword:
                keyword = before.partition("=")[0].strip(" ")
                self.words[keyword] = []
                begin, end = (words[0].start(), words[-1].end()) if words else (0, 0)
                self.places.append((keyword, number, len(before) + 1 + begin, len(before) + 1 + end))
            self.words.setdefault(keyword, []).extend(it[0] for it in words)

    def word(self, keyword: str, default: str | None = None) -> str:
        words = self.words.get(keyword, [] if default is None else [default])
        if not words:
            raise Refusal(f"{self.name} gives no {keyword}")
        if len(words) > 1 or re.match(r"(?!1\*)\d+\*", words[0]):
            raise Refusal(f"{self.name} must give {keyword} one value, and has {' '.join(words)}: nested grids are not "
                          "supported")
        return re.sub(r"^1\*", "", words[0])

    def number(self, keyword: str, default: float | None = None) -> float:
        word = self.word(keyword, None if default is None else str(default))
        try:
            return float(re.split("[,/]", word)[0].lower().replace("d", "e"))
        except ValueError:
            raise Refusal(f"{self.name}: {keyword} is no number: {word}") from None

    def count(self, keyword: str, default: int | None = None) -> int:
        return int(self.number(keyword, default))

    def is_true(self, keyword: str) -> bool:
        return self.word(keyword)[0] in "Tt"

    def path(self, keyword: str) -> Path:
        return Path(self.word(keyword).encode(files.ENCODING).decode(errors="surrogateescape"))

    def edited(self, settings: Mapping[str, object]) -> str:
        lines = list(self.lines)
        for keyword, number, begin, end in self.places:
            if keyword in settings:
                value = str(settings[keyword]).encode(errors="surrogateescape").decode(files.ENCODING)
                if begin + len(value) > LONGEST_LINE:
                    raise Refusal(f"{self.name}: a restart's {keyword} would be too long for ROMS: {value}")
                lines[number] = lines[number][:begin] + value + lines[number][end:]
        return "\n".join(lines)

    def seconds_before(self, units: str, path: Path) -> float:
        """From TIME_REF to the date in these units."""
        numbers = [float(it) for it in re.findall(r"\d+(?:\.\d*)?", units.partition("since")[2])]
        year, month, day, hour, minute, second = (*numbers, *(1, 1, 1, 0, 0, 0)[len(numbers):])[:6]
        clock, reference = hour * 3600 + minute * 60 + second, self.number("TIME_REF", 0)
        if reference < 0:
            if (year, month, day) not in OTHER_CALENDARS.get(nint(reference), ()) or clock:
                raise Refusal(f"{path}: give ocean_time since the date of TIME_REF, and not in {units!r}")
            return 0
        date = int(reference) or 10101
        origin = datetime.date(max(date // 10000, 1), max(date // 100 % 100, 1), max(date % 100, 1))
        try:
            days = (datetime.date(int(year), int(month), int(day)) - origin).days
        except ValueError:
            raise Refusal(f"{path}: give ocean_time since the date of TIME_REF, and not in {units!r}") from None
        return days * DAY + clock - nint(reference % 1 * DAY)

    def steps_in(self, times: Times, path: Path) -> dict[int, int]:
        """By record, as netcdf_get_time and get_state work them out."""
        units = times.attributes.get("units", "")
        if {"scale_factor", "add_offset"} & times.attributes.keys() or re.search("hour|minute", units.lower()) or (
                "day" in units) != ("day" in units.lower()):
            raise Refusal(f"{path}: give ocean_time in plain `seconds` or `days`, with no scale_factor or add_offset")
        unit = DAY if "day" in units else 1
        shift = self.seconds_before(units.lower(), path) if "since" in units.lower() else 0
        return {record: nint((time * unit + shift - self.number("DSTART") * DAY) / self.number("DT"))
                for record, time in times.values.items()}
