"""Ranks that share their node's results, while some stand still and some die."""

import json
import os
import random
import signal
import time
import zlib
from pathlib import Path
from typing import Any

import numpy

from .jobs import Launched, client
from .rules import expect, piece, until

RANKS = 9
BLOCK = 30_000
WORDS = numpy.arange(1, RANKS * BLOCK + 1, dtype=numpy.uint64)


def result_after(call: dict[str, Any], before: Any) -> Any:
    def factor(rank: int) -> Any:
        return numpy.uint64(call["sequence"] * 1000 + rank + 1)

    if call["error"] != "none":
        return numpy.zeros_like(WORDS)
    if call["op"] == "broadcast":
        return WORDS * factor(call["root"])
    if call["op"] == "allreduce":
        return WORDS * numpy.uint64(sum(int(factor(rank)) for rank in call["members"]))
    blocks = before.reshape(RANKS, BLOCK).copy()
    for rank in call["members"]:
        blocks[rank] = WORDS[:BLOCK] * factor(rank)
    return blocks.ravel()


def lives() -> list[list[dict[str, Any]]]:
    return [list(map(json.loads, path.read_text().split("\n")[:-1])) for path in Path().glob("record-*")]


@piece("A1 A2 A6 A9 A10 A20")
def struck_shared_results() -> None:
    job = Launched("--grid 1x3 --ranks-per-node 3 --emulate false --restarts 9", client("sharer"))
    dice = random.Random(0)
    for deaths in range(5):
        until(lambda: sum(len(life) >= 20 for life in lives()) == RANKS + 3 * deaths, "twenty calls of each rank")
        for pid in map(job.pid, dice.choices(range(RANKS), k=20)):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(dice.choice((0.003, 0.02)))
            os.kill(pid, signal.SIGCONT)
        if deaths < 4:
            os.kill(job.pid(dice.randrange(RANKS)), signal.SIGKILL)
    Path("stop").touch()
    expect(job.code() == 0, job.said()[-500:])
    errors: dict[int, str] = {}
    for life in lives():
        result = numpy.zeros_like(WORDS)
        for call in life:
            expect(call["before"] == zlib.crc32(result.data), f"a result changed before {call}")
            result = result_after(call, result)
            expect(call["after"] == zlib.crc32(result.data), f"a wrong result of {call}")
            if call["error"] not in ("evicted", "isolated"):
                expect(errors.setdefault(call["sequence"], call["error"]) == call["error"], f"a split in {call}")
    expect("membership_changed" in errors.values(), "no call failed")
