"""Ranks that sum in shared memory, each a slice, while some stand still and some die."""

import os
import random
import signal
import time
from pathlib import Path

from .jobs import Launched, client
from .rules import expect, piece, until


@piece("A1 A7 L7 M14 M15")
def struck_meetings() -> None:
    job = Launched("--grid 1x3 --ranks-per-node 3 --emulate false --restarts 9", client("meetings"))
    dice = random.Random(0)
    until(lambda: "met" in job.said(), "a hundred meetings")
    for _ in range(4):
        pids = [job.pid(rank) for rank in range(6)]
        for pid in dice.choices(pids, k=150):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(dice.choice((0.0003, 0.003, 0.02)))
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.02)
        os.kill(job.pid(dice.randrange(6, 9)), signal.SIGKILL)
    until(lambda: len(job.events("start")) == 9 + 4 * 3, "the last restart")
    time.sleep(2)
    Path("stop").touch()
    expect(job.code() == 0 and job.said().count("made") == 9, job.said()[-500:])
