"""A name means the latest split of it that succeeded, whoever dies and whatever is destroyed."""

import re
from pathlib import Path

from .jobs import Launched, client
from .rules import PATIENCE, expect, piece, until


def part_of(rank: int, turn: int, members: list[int]) -> list[int]:
    """As client/names.cpp asks for it."""

    def colour(one: int) -> int:
        return (turn // 4 + one * (turn % 7)) % 5 // 2 - (one + turn) % 11 // 10 * 3

    if rank not in members or colour(rank) < 0:
        return []
    alike = [one for one in members if colour(one) == colour(rank)]
    return sorted(alike, key=lambda one: one * (turn + 1) % 13)


def lines(kind: str, said: str) -> list[tuple[int, int, str, list[int]]]:
    found = re.findall(rf"^\[ *(\d+)\] {kind} (\d+) (\w+):(.*)", said, re.M)
    return [(int(who), int(at), name, [*map(int, ranks.split())]) for who, at, name, ranks in found]


@piece("C5 C6 M13")
def names_under_restarts() -> None:
    faults = "--random-faults 7 --fault-kinds restart --fault-gap 250ms --fault-count 40"
    job = Launched(f"--grid 3x4 --ranks-per-node 2 {faults}", client("names"))
    until(lambda: "split" in job.said(), "the first split")
    until(lambda: len(job.events("restart")) == 40, "the last restart", 2 * PATIENCE)
    Path("stop").touch()
    expect(job.code() == 0, job.said()[-500:])
    splits = {turn: (name, members) for _, turn, name, members in lines("split", job.said())}
    leavers = {(rank, turn) for rank, turn, _, _ in lines("left", job.said())}
    for rank, successes, name, got in lines("reopen", job.said()):
        turns = [turn for turn in splits if 2 * turn < successes and splits[turn][0] == name]
        latest = part_of(rank, max(turns), splits[max(turns)][1]) if turns else []
        may_be_closed = name in ("dropped", "left")
        expect(
            got == latest or (may_be_closed and not got),
            f"after {successes} successes, rank {rank} reopened {name} as {got}, not {latest}",
        )
        is_closed = (
            name == "left"
            and len(turns) > 1
            and successes % 2 == 0
            and (rank, max(turns)) in leavers
        )
        expect(not (is_closed and got), f"rank {rank} reopened what it had left, at {successes}")
