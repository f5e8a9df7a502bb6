"""Jobs that lose half of their nodes, or all."""

import signal
import time
from pathlib import Path

from .jobs import ByHand
from .rules import expect, piece, until


@piece("M8 M10")
def no_majority() -> None:
    job = ByHand(2, 3, isolation_timeout="15s")
    job.sums_over(job.ranks)
    job.signal([3, 4, 5], signal.SIGSTOP)
    until(lambda: "majority" in job.said(0), "the log to say why")
    time.sleep(4)
    expect(job.said(0).count("outcome") == 1, "half of the nodes went on: " + job.said(0))
    job.signal([3, 4, 5], signal.SIGCONT)
    time.sleep(3)
    job.sums_over(job.ranks)
    job.signal([3, 4, 5], signal.SIGSTOP)
    waited = until(lambda: "outcome isolated" in job.said(0), "`isolated`")
    expect(waited > 14.5, f"`isolated` after only {waited:.1f} s")


def restart_half(half: list[int]) -> None:
    job = ByHand(2, 3)
    job.sums_over(job.ranks)
    job.signal(half, signal.SIGSTOP)
    job.signal(half, signal.SIGKILL)
    for rank in half:
        job.bring_back(rank)
    job.sums_over(job.ranks, 25)


@piece("M12")
def half_restarted() -> None:
    restart_half([3, 4, 5])


@piece("M12", known_issue=True)
def lower_half_restarted() -> None:
    restart_half([0, 1, 2])


@piece("M13")
def all_restarted_at_once() -> None:
    job = ByHand(2, 3)
    job.sums_over(job.ranks)
    job.signal(job.ranks, signal.SIGKILL)
    for rank in job.ranks:
        job.start(rank)
    job.sums_over(job.ranks)


@piece("M13")
def all_restarted_in_turn() -> None:
    job = ByHand(2, 3)
    job.sums_over(job.ranks)
    for some in ([2, 3, 4, 5], [0, 1]):
        job.signal(some, signal.SIGSTOP)
        job.signal(some, signal.SIGKILL)
        for rank in some:
            job.start(rank)
        time.sleep(3)
    job.sums_over(job.ranks, 40)


@piece("M8 M10 M12")
def half_gives_up() -> None:
    Path("rejoin").touch()
    job = ByHand(2, 3, isolation_timeout="3s")
    job.sums_over(job.ranks)
    job.signal([0, 1, 2], signal.SIGSTOP)
    until(lambda: all("outcome isolated" in job.said(rank) for rank in (3, 4, 5)), "`isolated`")
    time.sleep(2)
    expect(job.said(5).count("outcome") == 2, "half of the nodes went on: " + job.said(5))
    job.signal([0, 1, 2], signal.SIGCONT)
    job.sums_over(job.ranks)
    job.finish()
