"""The ledger's client in Python. ../ledger/record.py says what it does and what it prints.

usage: ledger.py STOP_FILE
"""

import os
import sys
import time
from collections.abc import Callable
from typing import Any

import gridcast
import numpy as np

LENGTHS = (1, 100, 300, 9000, 150_000)
RESTORE_NEEDED, NO_CHECKPOINT, STATE_LOST = 12, 13, 15
STATUSES = {  # As in C.
    "Mismatch": 3,
    "Evicted": 5,
    "Isolated": 6,
    "Refused": 11,
    "RestoreNeeded": RESTORE_NEEDED,
    "NoCheckpoint": NO_CHECKPOINT,
    "Moved": 14,
    "StateLost": STATE_LOST,
}

world = gridcast.join()
head, field = np.zeros(2, np.int64), np.zeros(2000, np.int64)
rows = np.zeros((world.size, 4), np.int64)
state = {"head": head, "field": field}


def note(event: str, *numbers: int) -> None:
    words = (event, time.monotonic_ns(), *head, *numbers)
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def note_outcome(event: str, call: Callable[[], Any]) -> int:
    try:
        status, outcome = 0, call()
    except gridcast.Failure as failure:
        status, outcome = STATUSES.get(type(failure).__name__, -1), failure.outcome
        if isinstance(failure, gridcast.Refused):
            os.write(1, f"reason {outcome.reason}\n".encode())
    note(event, status, outcome.sequence)
    return status


def note_digest(event: str, words: Any) -> None:
    note(event, (words & (2**36 - 1)) @ (np.arange(len(words)) % 251 + 1))


def make_calls(row: Any) -> Any:
    places = np.arange(LENGTHS[head[0] % 5])
    total, sides = np.empty_like(places), np.zeros(4, np.int64)
    world.allgather(row, rows)
    note("gathered", *rows.flat)
    world.allreduce(row[2] + places, total)
    note_digest("summed", total)
    world.allreduce(1 / (7 * world.rank + places + 3), total.view(np.float64))
    note_digest("bits", total)
    outcome = world.halo(row[2] + np.arange(4), sides)
    note("halo", *sides)
    return outcome


def timestep() -> Any:
    row = np.array([*head, time.monotonic_ns(), os.path.exists(sys.argv[1])], np.int64)
    note("sent", *row[2:])
    if head[0] % 2 == 0:
        return make_calls(row)
    with world.batch() as batch:
        make_calls(row)
    return batch.outcome


def fill_field() -> None:
    field[:] = head[1] + world.rank + np.arange(len(field))


def restore_and_go_on() -> int:
    head[:] = 0
    fill_field()
    status, stops = note_outcome("restored", lambda: world.restore(state)), False
    note_digest("field", field)
    if status in (NO_CHECKPOINT, STATE_LOST):
        status = note_outcome("saved", lambda: world.start_over(state))
    while not status and not stops and not (status := note_outcome("stepped", timestep)):
        head[0], stops = head[0] + 1, rows[0, 3]
        for nonce in rows[:, 2]:
            head[1] = (31 * head[1] + nonce) % 2**55
        fill_field()
        if stops or head[0] % 3 == 0:
            status = note_outcome("saved", lambda: world.save(state))
        if not status and (stops or head[0] % 6 == 0):
            status = note_outcome("flushed", world.flush)
    return status


note("joined", world.rank)
while (ending := restore_and_go_on()) == RESTORE_NEEDED:
    pass
if ending:
    sys.exit(1)
note("finished")
