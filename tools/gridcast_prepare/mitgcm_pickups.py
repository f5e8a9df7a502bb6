"""Whether a set of MITgcm's pickups is whole.

Each process writes its packages' pickups, then the main one, and last that one's .meta (do_write_pickup.F). So a set
is whole if every tile has such a .meta, all of one step. The other checks find writes that a power cut has lost.
"""
from __future__ import annotations

import collections
import dataclasses
import math
import re
from pathlib import Path
from typing import Iterable, NamedTuple

from . import files
from .attempt import Refusal, nint
from .mitgcm_setup import Setup

PICKUP = re.compile(r"(pickup(?:_\w+)?)\.(.+?)(\.\d{3,}\.\d{3,}|)\.(data|meta)")
OUTPUT = re.compile(r"(.+)\.(\d{10})(\.\d{3,}\.\d{3,}|)\.(data|meta)")
ROLLING = ("ckptA", "ckptB")
FLOATS = "pickup_flt"  # Its size varies, and a tile without floats gets no new .meta.


class NotWhole(Exception):
    """Says why, from files that were read without a failure."""


class Name(NamedTuple):
    kind: str  # As pickup_cd, or an output's name.
    suffix: str
    tile: str  # Empty in a file of the whole domain.
    end: str

    def __str__(self) -> str:
        return f"{self.kind}.{self.suffix}{self.tile}.{self.end}"

    @staticmethod
    def of(text: str) -> Name | None:
        found = PICKUP.fullmatch(text) or OUTPUT.fullmatch(text)
        return Name(*found.groups()) if found else None

    def is_pickup(self) -> bool:
        return self.kind == "pickup" or self.kind.startswith("pickup_")


@dataclasses.dataclass
class Meta:
    step: int | None
    size: int  # Of its .data, in bytes.
    tiles: float  # How many of this size the whole domain has.

    @staticmethod
    def read(path: Path) -> Meta:
        text = re.sub(r"/\*.*\*/", "", files.read(path))
        fields = dict(re.findall(r"(\w+)\s*=\s*[\[{](.*?)[\]}];", text, re.S))
        if not {"dimList", "dataprec", "nrecords"} <= fields.keys() or not text.rstrip().endswith(";") or (
                "nFlds" in fields and "fldList" not in fields):
            raise NotWhole(f"{path.name} is cut short")
        dimensions = [int(word) for word in re.findall(r"\d+", fields["dimList"])]
        points = math.prod(last - first + 1 for first, last in zip(dimensions[1::3], dimensions[2::3]))
        return Meta(int(fields["timeStepNumber"]) if "timeStepNumber" in fields else None,
                    points * int(fields["nrecords"]) * (8 if "64" in fields["dataprec"] else 4),
                    math.prod(dimensions[0::3]) / points)


class Layout:
    """Which files a whole set has."""

    def __init__(self, setup: Setup, tiles: int | None) -> None:
        self.folder, self.tiles = setup.folder, tiles
        self.last_kinds = ["pickup"]
        if setup.packages.is_true("useOffLine") and setup.parm01.number("nonlinFreeSurf") <= 0:
            chemistry = setup.package("useGCHEM", "data.gchem", "GCHEM_PARM01")
            self.last_kinds = ["pickup_ptracers", *(f"pickup_{it.lower()}" for it in ("DIC", "BLING")
                                                    if chemistry.is_true(f"use{it}"))]
        self.faces = setup.group("data.exch2", "W2_EXCH2_PARM01")
        self.blank_tiles = len(set(self.faces.numbers("blankList").values()) - {0})

    def check(self, setup: Setup) -> None:
        if "pickup" not in self.last_kinds and not setup.packages.is_true("usePTRACERS"):
            raise Refusal("data.pkg: an offline run writes no pickups without usePTRACERS")
        heights = {size for at, size in self.faces.numbers("dimsFacets").items() if at % 2 == 0 and size}
        if (len(heights) > 1 and nint(self.faces.number("W2_mapIO", -1)) == -1 and not self.tiles
                and not setup.parm01.is_true("useSingleCpuIO")):
            raise Refusal("data.exch2: these faces do not fill the files' domain, so give their number of tiles "
                          "with --tiles")

    def step_of(self, names: Iterable[Name]) -> int:
        """Of a set, or raises NotWhole."""
        present = set(names)
        metas: dict[str, dict[str, Meta]] = collections.defaultdict(dict)  # By kind and tile.
        for name in sorted(it for it in present if it.end == "meta" and it.kind != FLOATS):
            metas[name.kind][name.tile] = Meta.read(self.folder / str(name))
            if name._replace(end="data") not in present:
                raise NotWhole(f"{name} has no .data")
        for name in sorted(it for it in present if it.end == "data"):
            # Open boundaries write no .meta.
            meta = metas[name.kind].get(name.tile) if name.kind in metas else Meta(None, 1, 0)
            if meta is None:
                raise NotWhole(f"{name} has no .meta")
            if (self.folder / str(name)).stat().st_size < meta.size:
                raise NotWhole(f"{name} is cut short")
        if missing := [it for it in self.last_kinds if it not in metas]:
            raise NotWhole(f"{missing[0]} has no .meta")
        main = metas[self.last_kinds[0]]
        steps = {meta.step for meta in main.values()}
        if len(steps) != 1 or (step := steps.pop()) is None:
            raise NotWhole("its tiles are of different steps")
        needed = 1 if "" in main else self.tiles or round(next(iter(main.values())).tiles) - self.blank_tiles
        if len(main) != needed:
            raise NotWhole(f"it has {len(main)} of {needed} tiles (see --tiles)")
        for kind, its in metas.items():
            if any(meta.step not in (step, None) for meta in its.values()):
                raise NotWhole(f"{kind} has a tile of another step")
            if "" not in main and its.keys() not in (main.keys(), {""}):
                raise NotWhole(f"{kind} lacks a tile")
        return step

    def compare(self, names: list[Name], older: list[Name]) -> None:
        """An earlier set of the same attempt shows what has no .meta to show it."""
        present = set(names)
        for old in older:
            name = old._replace(suffix=names[0].suffix)
            if old.end == "meta" and old.kind == FLOATS:
                continue
            if name not in present:
                raise NotWhole(f"{name} is missing")
            if old.end == "data" and old.kind != FLOATS and (
                    (self.folder / str(name)).stat().st_size < (self.folder / str(old)).stat().st_size):
                raise NotWhole(f"{name} is cut short")
