"""One function for each part of promise 15."""

import collections
from collections.abc import Callable, Hashable, Iterable, Iterator

from record import ENDINGS
from steps.checks import exact_result, no_hang
from steps.evictions import evictions_have_a_cause
from steps.jobs import Line, where

from .jobs import OUTCOMES, ReplayRecord

Breaches = Iterator[str]


def _differing(lines: Iterable[Line], key: Callable[[Line], Hashable], *fields: str) -> Breaches:
    firsts: dict[Hashable, Line] = {}
    for line in lines:
        first = firsts.setdefault(key(line), line)
        if any(line[field] != first[field] for field in fields):
            yield f"{where(line)} differs in {' or '.join(fields)} from {where(first)}"


def _tallies_that_stand(record: ReplayRecord) -> list[Line]:
    """Each has its `turn` within its number. One in a batch counts if that has succeeded in the same life."""
    batches = {(line["life"], line["seq"]) for line in record.successes("batch")}
    turns: collections.Counter[Hashable] = collections.Counter()
    tallies = []
    for line in record.successes("vote", "tally"):
        call = line["life"], line["seq"]
        turns[call] += 1
        if not line["provisional"] or call in batches:
            tallies.append(line | {"turn": turns[call]})
    return tallies


def one_outcome(record: ReplayRecord) -> Breaches:
    """So a newcomer gets the dead rank's, and a replay that is given up fails under a number that fails on all."""
    lines = [line for line in record.of(*OUTCOMES)
             if not line["provisional"] and line["error"] not in (*ENDINGS, "moved") and not line.get("alone")]
    # A save that moves ranks is confirmed, though those that stay may then have to restore.
    moves = {line["seq"] for line in record.of("begun", "saved") if line["error"] == "moved"}
    yield from _differing((line for line in lines if line["seq"] not in moves), lambda line: line["seq"], "error")
    yield from _differing((line for line in lines if line["error"] == "none"), lambda line: line["seq"], "step")


def no_result_mixes_two_lives(record: ReplayRecord) -> Breaches:
    tallies = _tallies_that_stand(record)
    yield from _differing(tallies, lambda line: (line["seq"], line["turn"]), "got")
    yield from (f"{where(line)} lacks its input" for line in tallies if line["got"][line["me"]] != line["gave"])


def states_are_those_of_one_run(record: ReplayRecord) -> Breaches:
    """In every life and after every restore. A change after a restore is made on all ranks or on none."""
    begun = record.successes("begun")
    yield from _differing(begun, lambda line: (line["me"], line["step"]), "field")
    yield from _differing(begun, lambda line: line["seq"], "restores")


def only_a_newcomer_goes_back_alone(record: ReplayRecord) -> Breaches:
    for line in record.lines["restore"]:
        earlier = (x["event"] for x in record.lives[line["life"]] if x["time"] < line["time"])
        if line["alone"] and "begun" in earlier:
            yield f"{where(line)} went back alone, though it had begun timesteps"


def unfit_programs_are_not_replayed(record: ReplayRecord) -> Breaches:
    """Their newcomers get no success, though every input of one of them is the dead rank's."""
    if record.scenario.habit not in ("calls", "changes"):
        return
    replaying: set[tuple[int, ...]] = set()
    for line in sorted(record.of(*OUTCOMES), key=lambda line: line["time"]):
        if line["event"] == "restore":
            replaying = replaying | {line["life"]} if line["alone"] else replaying - {line["life"]}
        elif line["life"] in replaying and line["error"] == "none":
            yield f"{where(line)} was replayed"


def a_lone_death_only_delays(record: ReplayRecord) -> Breaches:
    if record.scenario.deaths_are_apart and not record.scenario.habit:
        yield from (f"{where(line)} gave {line['error']}" for line in record.of(*OUTCOMES)
                    if line["error"] not in ("none", "no_checkpoint", "moved"))


def reached_its_aim(record: ReplayRecord) -> Breaches:
    if not record.replaying_lives():
        yield "no newcomer began a replay"
    if "restore_needed" in record.scenario.expects and not record.goings_back():
        yield "nobody went back"


CHECKS = (
    one_outcome,
    exact_result,
    no_result_mixes_two_lives,
    states_are_those_of_one_run,
    only_a_newcomer_goes_back_alone,
    unfit_programs_are_not_replayed,
    a_lone_death_only_delays,
    evictions_have_a_cause,
    no_hang,
    reached_its_aim,
)
