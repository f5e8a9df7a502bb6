"""What each call of client/step_call.hpp must give, worked out from the documents."""

import functools
import math
import zlib
from typing import Any

import numpy as np

from model import EAST_SOUTH_WEST_NORTH, mix

from .jobs import ScriptLine, StepJob

Words = np.ndarray[Any, Any]
Ranks = tuple[int, ...]
BLANK = 0xA5A5A5A5A5A5A5A5


def _words(line: ScriptLine, rank: int, count: int, first: int = 0) -> Words:
    key = np.uint64(mix((mix(line.number) + rank) % 2**64))
    words = (np.arange(first, first + count, dtype=np.uint64) + key) * np.uint64(0x9E3779B97F4A7C15)
    return words ^ (words >> np.uint64(29))


def _reals(line: ScriptLine, rank: int, count: int, spread: int) -> Words:
    words = _words(line, rank, count)
    powers = (words % np.uint64(spread)).astype(np.int32) - 52
    return np.ldexp((words.view(np.int64) >> 11).astype(np.float64), powers)


class Model:
    def __init__(self, scenario: StepJob) -> None:
        self.scenario, self.size = scenario, len(scenario.homes) * scenario.ranks_per_node
        self.output = functools.cache(self._output)
        self.total = functools.cache(self._total)
        self.combined = functools.cache(self._combined)

    def _total(self, number: int, members: Ranks) -> float:
        line = self.scenario.script[number]
        return float(sum(_reals(line, rank, line.words, 8).sum() for rank in members))

    def _combined(self, line: ScriptLine, members: Ranks) -> Words:
        if line.op != "exact":
            count = line.words * (self.size if line.op == "reduce_scatter" else 1)
            return functools.reduce(np.add, (_words(line, rank, count) for rank in members))
        ranks, terms = members if line.comm == "rows" else range(self.size), []
        for rank in members:
            runs = _reals(line, rank, line.words * (2 + rank % 5), 120).reshape(line.words, -1)
            after = ranks[(ranks.index(rank) + 1) % len(ranks)]
            if rank % 5 > 1:
                runs[:, 0] = 1e300 * rank
            if after % 5 > 1:
                runs[:, 1] = -1e300 * after
            terms.append(runs)
        return np.array([math.fsum(run) for run in np.hstack(terms)])

    def _sources(self, line: ScriptLine, me: int, members: Ranks) -> list[tuple[int | None, int]]:
        """For each block of the output: the rank that sends it, and which of its blocks."""
        scenario, per_node = self.scenario, self.scenario.ranks_per_node
        ranks = members if line.comm == "rows" else range(self.size)
        if line.op == "halo":
            nodes = (scenario.beside(scenario.home_of(me), step) for step in EAST_SOUTH_WEST_NORTH)
            homes = (None if node is None else scenario.homes.index(node) for node in nodes)
            return [
                (None if home is None else home * per_node + me % per_node, (side + 2) % 4)
                for side, home in enumerate(homes)
            ]
        if line.op == "exchange":
            return [((me - line.root) % self.size, 0), (self.size - 1 - me, 1)]
        root = ranks[line.root]
        if line.op == "scatter":
            return [(root, me)]
        if line.op == "broadcast":
            return [(root, 0)] * (me != root)
        if line.op == "gather" and me != root:
            return []
        return [(rank, me if line.op == "alltoall" else 0) for rank in ranks]

    def _output(self, number: int, me: int, members: Ranks) -> int:
        """Its digest."""
        line = self.scenario.script[number]
        if line.op == "reduce" and me != line.root:
            return 0
        if line.op == "reduce_scatter":
            return zlib.crc32(self.combined(line, members).reshape(self.size, -1)[me].tobytes())
        if line.op in ("sum", "exact", "reduce"):
            return zlib.crc32(self.combined(line, members).tobytes())
        digest, present = 0, set(members)
        for rank, block in self._sources(line, me, members):
            words = np.full(line.words, BLANK, np.uint64)
            if rank is not None and rank in present:
                words = _words(line, rank, line.words, block * line.words)
            digest = zlib.crc32(words.tobytes(), digest)
        return digest
