"""Doctors a sound record. Each check must object to its forgeries."""

import copy
from collections.abc import Callable, Iterator
from typing import Any

from steps.jobs import Line

from . import checks
from .jobs import PostRecord

Lines = list[Line]


def _all(**changes: object) -> Callable[[Lines], Lines]:
    return lambda lines: [line | changes for line in lines]


# A check, and what is done to the lines of one event.
FORGERIES: tuple[tuple[Any, str, Callable[[Lines], Lines]], ...] = (
    (checks.whole_and_once, "received", _all(crc=1)),
    (checks.whole_and_once, "received", lambda lines: lines * 2),
    (checks.in_order, "received", lambda lines: lines[::-1]),
    (checks.nothing_crosses, "send", _all(round=-1)),
    (checks.nothing_is_lost, "received", lambda lines: lines[::2]),
    (checks.fails_with_its_collective, "sent", _all(error="restore_needed")),
    (checks.fails_with_its_collective, "received", _all(error="mismatch")),
    (checks.crossed_saves_are_refused, "saved", _all(error="none", crossed=1)),
    (checks.crossed_saves_are_refused, "saved", _all(error="refused", crossed=0)),
    (checks.no_conflicts, "vote", _all(conflicts=1)),
    (checks.reached_its_aim, "received", lambda lines: []),
)
# These have theirs in steps/.
BORROWED = (checks.evictions_have_a_cause, checks.no_hang)


def unnoticed(sound: PostRecord) -> Iterator[str]:
    forged = [*BORROWED, *(each[0] for each in FORGERIES)]
    yield from (check.__name__ for check in checks.CHECKS if check not in forged)
    for check, event, forge in FORGERIES:
        record = copy.copy(sound)
        record.lines = copy.copy(sound.lines)
        record.lines[event] = forge(sound.lines[event])
        if not any(check(record)):
            yield f"{check.__name__} ({event})"
