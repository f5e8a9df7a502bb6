"""usage: returns_behind_its_row.py early|late. On 2x3, rank 2 dies after its row's sum, in a loop of batches.

Its row makes the second batch's sum, leaves that batch, and calls the third's. Rank 2 then comes back: `early`,
while the other row still computes in the second batch, or `late`, once a batch has succeeded without it.
"""
import itertools
import os
import signal
import sys
import time
from pathlib import Path

import gridcast
import numpy


def wait_for(mark: str) -> None:
    while not Path(mark).exists():
        time.sleep(0.01)


is_early = sys.argv[1] == "early"
if Path("died").exists():
    wait_for("calls-0-3" if is_early else "succeeded")
world = gridcast.join()
row = world.reopen("rows") or world.split_rows()
if world.rejoined:
    Path("back").touch()
    print("is back", flush=True)
for turn in itertools.count(1):
    try:
        with world.batch():
            if is_early and world.rank >= 3 and turn == 2:
                wait_for("back")
            request = row.allreduce(numpy.ones(1), numpy.zeros(1), wait=False)
            Path(f"calls-{world.rank}-{turn}").touch()
            request.wait()
            if world.rank < 3 and turn == 2 and not world.rejoined:
                raise ArithmeticError
            if world.rank == 2 and not world.rejoined:
                Path("died").touch()
                os.kill(os.getpid(), signal.SIGKILL)
            ranks = world.allreduce(1.0)
    except (ArithmeticError, gridcast.MembershipChanged, gridcast.Refused, gridcast.Mismatch) as failure:
        print(failure, flush=True)
        continue
    Path("succeeded").touch()
    if ranks == 6:
        break
