"""Splits and subgroups whose members die and come back."""

import signal
from pathlib import Path

from .jobs import ByHand, find, launch
from .rules import expect, piece, until


@piece("M18 M13")
def lost_row() -> None:
    job = ByHand(3, 3, program=["lose-a-row"])
    job.sums_over(job.ranks)
    job.signal([3, 4, 5], signal.SIGKILL)
    job.sums_over([0, 1, 2, 6, 7, 8])
    for rank in (3, 4, 5):
        job.bring_back(rank)
    job.sums_over(job.ranks)
    starts = [
        tuple(map(int, find(r"row at (\d+) after (\d+)", job.said(rank)).groups()))
        for rank in (3, 4, 5)
    ]
    expect(min(starts)[0] > 1 and min(starts)[1] == 0, f"the row starts again at {starts}")
    job.finish()


@piece("C3 H8")
def odd_subgroups() -> None:
    _, said = launch("--grid 2x2", "odd-subgroups")
    expect(
        [
            said.count("outcome " + error)
            for error in ("none", "refused", "deadline_missed", "mismatch")
        ]
        == [4, 1, 4, 3],
        said,
    )


@piece("M7 M11")
def large_recovery() -> None:
    ByHand(3, 3, program=["many-communicators"], emulate="false").restart_the_middle()


@piece("M13")
def reopening() -> None:
    said = ByHand(3, 3, program=["find-again"], emulate="false").restart_the_middle()
    expect("child of 3" in said and "group of 2" in said, said)


def late_subgroup(victims: list[int]) -> None:
    job = ByHand(3, 3, program=["late-subgroup"])
    until(lambda: all("ready" in job.said(rank) for rank in job.ranks), "the parent")
    job.signal([1], signal.SIGKILL)
    until(lambda: "subgroup" in job.said(0), "the subgroup to fail")
    job.signal(victims, signal.SIGKILL)
    job.bring_back(1)
    until(lambda: "ready" in job.said(1), "rank 1 to come back")
    Path("call").touch()
    until(lambda: "subgroup" in job.said(1) and "subgroup" in job.said(3), "the late calls")
    heard = {rank: find("subgroup: .*", job.said(rank))[0] for rank in (0, 1, 3)}
    expect(len(set(heard.values())) == 1, heard)


@piece("C3 A2")
def subgroup_after_a_return() -> None:
    late_subgroup([])


@piece("C3 A2")
def subgroup_after_a_return_and_a_death() -> None:
    late_subgroup([2])
