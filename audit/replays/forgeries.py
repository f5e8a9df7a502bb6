"""Doctors a sound record. Each check must object to its forgeries."""

import copy
import dataclasses
from collections.abc import Iterator
from typing import Any

from . import checks
from .jobs import ReplayRecord

# A check, an event, and what becomes of the lines of that event that newcomers wrote.
FORGERIES: tuple[tuple[Any, str, dict[str, object]], ...] = (
    (checks.one_outcome, "batch", {"error": "restore_needed"}),
    (checks.one_outcome, "begun", {"step": -1}),
    (checks.exact_result, "call", {"output": 1, "total": 1}),
    (checks.no_result_mixes_two_lives, "tally", {"gave": 1}),
    (checks.no_result_mixes_two_lives, "vote", {"got": [1] * 64, "gave": 1}),
    (checks.states_are_those_of_one_run, "begun", {"field": 1}),
    (checks.states_are_those_of_one_run, "begun", {"restores": 1}),
    (checks.only_a_newcomer_goes_back_alone, "restore", {"time": 2**63}),
    (checks.a_lone_death_only_delays, "begun", {"error": "restore_needed"}),
    (checks.reached_its_aim, "restore", {"alone": 0}),
)
# These have theirs in steps/.
BORROWED = (checks.evictions_have_a_cause, checks.no_hang)


def unnoticed(sound: ReplayRecord) -> Iterator[str]:
    forged = [*BORROWED, checks.unfit_programs_are_not_replayed, *(each[0] for each in FORGERIES)]
    yield from (check.__name__ for check in checks.CHECKS if check not in forged)
    newcomers = sound.replaying_lives()
    for check, event, changes in FORGERIES:
        record = copy.copy(sound)
        record.lines = copy.copy(sound.lines)
        record.lines[event] = [line | changes if line["life"] in newcomers else line for line in sound.lines[event]]
        if not any(check(record)):
            yield f"{check.__name__} ({event})"
    unfit = copy.copy(sound)
    unfit.scenario = dataclasses.replace(sound.scenario, habit="changes")
    if not any(checks.unfit_programs_are_not_replayed(unfit)):
        yield checks.unfit_programs_are_not_replayed.__name__
