"""The times of a ROMS file's records, by netCDF's own programs."""
from __future__ import annotations

import os
import re
import shutil
import subprocess
from pathlib import Path

from . import files
from .attempt import Refusal

SMALLEST_FILE = 32  # A classic header with nothing in it.


def require_programs() -> None:
    if not (shutil.which("ncdump") and shutil.which("nccopy")):
        raise Refusal("it needs netCDF's ncdump and nccopy on the PATH")


def run(*words: object) -> str:
    # A lost machine's lock may outlive it.
    done = subprocess.run(list(map(str, words)), capture_output=True, encoding=files.ENCODING,
                          env={**os.environ, "HDF5_USE_FILE_LOCKING": "FALSE"})
    if done.returncode != 0:
        raise OSError(done.stderr.strip() or f"{words[0]} has failed on {words[-1]}, with code {done.returncode}")
    return done.stdout


def head_of(path: Path) -> bytes:
    with path.open("rb") as file:
        return file.read(SMALLEST_FILE)


def count_in(head: bytes) -> slice | None:
    """Where a file of a classic format has its number of records."""
    return {b"CDF\x01": slice(4, 8), b"CDF\x02": slice(4, 8), b"CDF\x05": slice(4, 12)}.get(head[:4])


def is_classic(path: Path) -> bool:
    return count_in(head_of(path)) is not None


def is_unbegun(path: Path) -> bool:
    """Whether its own bytes say that it has no record. netCDF cannot open a file whose writer died that early."""
    head = head_of(path)
    return len(head) < SMALLEST_FILE or not any(head[count_in(head) or slice(None)])


class Times:
    """As the file has them, by record, counted from 1. One that was never written is left out."""

    def __init__(self, path: Path) -> None:
        dump = run("ncdump", "-p", "9,17", "-v", "ocean_time", os.path.abspath(path))
        self.header, _, data = dump.partition("\ndata:")
        words = re.findall(r"[^\s,]+", data.partition("=")[2].partition(";")[0])
        self.values = {record: float(word) for record, word in enumerate(words, 1) if word != "_"}
        self.count = len(words)
        self.attributes = dict(re.findall(r'(?m)^\s*(?:string )?ocean_time:(\w+) = "?(.*?)"? ;$', self.header))


def keep_records(path: Path, count: int) -> None:
    """netCDF cannot take records away, but a classic file's header can say that there are fewer."""
    if (place := count_in(head_of(path))) is not None:
        with path.open("r+b") as file:
            file.seek(place.start)
            file.write(count.to_bytes(place.stop - place.start, "big"))
        return files.sync([path])
    draft = files.draft_of(path)
    classic = files.draft_of(draft)
    run("nccopy", "-k", "cdf5", os.path.abspath(path), os.path.abspath(classic))
    keep_records(classic, count)
    levels = re.findall(r"_DeflateLevel = (\d)", run("ncdump", "-hs", os.path.abspath(path)))
    run("nccopy", "-k", "nc4", "-d", max(levels, default=0), os.path.abspath(classic), os.path.abspath(draft))
    classic.unlink()
    files.publish(draft, path)
