"""MITgcm appends floats' positions to one file a tile, so a restart would have some twice (flt_traj.F, flt_up.F).

All records have one length. The first is a header: how many follow, the first and last time, the interval, the number
of times, the most floats, and the length. Each other has a float's number, and then the time.
"""
from __future__ import annotations

import re
import struct
from pathlib import Path

from . import files
from .attempt import nint
from .mitgcm_setup import Setup

KINDS = {"float_trajectories": "flt_int_traj", "float_profiles": "flt_int_prof"}


def files_in(folder: Path) -> list[Path]:
    return sorted(path for kind in KINDS for path in folder.glob(f"{kind}.*.data"))


def cut_after(path: Path, setup: Setup, step: int) -> None:
    """Leaves the file as it was at that step, or removes it if that was before its first record."""
    number = struct.Struct(">d" if setup.parm01.number("writeBinaryPrec", 32) == 64 else ">f")
    content = bytearray(path.read_bytes())
    meta = path.with_suffix(".meta")

    def at(place: int) -> float:
        return float(number.unpack_from(content, place * number.size)[0])

    latest = number.unpack(number.pack(setup.time_at(step)))[0]
    if len(content) < 7 * number.size or at(1) > latest:
        meta.unlink(missing_ok=True)
        return path.unlink()
    if at(2) <= latest:
        return
    length = nint(at(6))
    count = 0
    while (count + 2) * length * number.size <= len(content) and at((count + 1) * length + 1) <= latest:
        count += 1
    interval = setup.group("data.flt", "FLT_NML").number(KINDS[path.name.partition(".")[0]], at(3))
    times = {it: setup.time_at(it) for it in setup.steps_of(interval, has_calendar=False)}
    undone = sum(it > step and number.unpack(number.pack(time))[0] <= at(2) for it, time in times.items())
    last = max((time for it, time in times.items() if it <= step), default=at(count * length + 1))
    for place, value in ((0, count), (2, last), (4, at(4) - undone)):
        number.pack_into(content, place * number.size, value)
    if files.exists(meta):
        text = re.sub(r"(nrecords = \[) *\d+", rf"\g<1> {count + 1:10}", files.read(meta))
        files.write(meta, text.encode(files.ENCODING))
    files.write(path, bytes(content[:(count + 1) * length * number.size]))
