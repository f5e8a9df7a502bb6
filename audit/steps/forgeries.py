"""Doctors the record of scenarios.QUICK. Every check needs a forgery, and must object to it."""

import copy
from collections.abc import Callable, Iterator
from typing import Any

from . import checks
from .jobs import Line, StepRecord

Forgery = Callable[[StepRecord], object]


def _last(record: StepRecord, event: str, op: str = "", **fields: Any) -> Line:
    for line in reversed(record.lines[event]):
        if fields.items() <= line.items():
            if not op or record.scenario.script[line["index"]].op == op:
                return line
    raise LookupError(f"the record has no {event} with {op} {fields}")


def _set(event: str, wanted: dict[str, Any], /, **fields: Any) -> Forgery:
    return lambda record: _last(record, event, **wanted).update(fields)


def _second_holder(record: StepRecord) -> None:
    record.lines["batch"].append(_last(record, "batch", error="none") | {"life": (0, 99, 0, 1)})


def _go_on_after_a_failure(record: StepRecord) -> None:
    line = _last(record, "batch", error="none")
    lines = record.lives[line["life"]]
    lines.insert(lines.index(line), line | {"event": "call", "error": "refused"})


def _restores(**fields: Any) -> Forgery:
    """All ranks' last."""

    def forge(record: StepRecord) -> None:
        last = _last(record, "restore", error="none")["seq"]
        for line in record.lines["restore"]:
            line.update(fields if line["seq"] == last else {})

    return forge


def _restore_a_failed_save(record: StepRecord) -> None:
    restored = _last(record, "restore", error="none")["save"]
    record.lines["saved"] = [line for line in record.lines["saved"] if line["save"] != restored]
    record.lines["saved"].append({"save": restored, "error": "refused", "left": ()})


def _deny_a_save(record: StepRecord) -> None:
    record.lines["unsaved"].append({"save": _last(record, "restore", error="none")["save"]})


def _forget_the_disk(record: StepRecord) -> None:
    """Only the flush then says that anything was confirmed."""
    first = record.lines["restore"][0]
    record.lines["flushed"].append({"error": "none", "save": (first["attempt"], -1)})


def _retire_a_busy_node(record: StepRecord) -> None:
    times = {"since": 0, "time_ns": record.lines["joined"][0]["time"]}
    record.events.append({"event": "command", "verb": "retire", "node": 0, "code": 0} | times)


def _forget_the_restores(record: StepRecord) -> None:
    for line in record.lines["restore"]:
        line["event"] = "forgotten"


def _stay_away(record: StepRecord) -> None:
    for line in record.lines["saved"]:
        line.update(moves=[[1, 5]], dead=[])


GOOD = {"error": "none"}
FORGERIES: tuple[tuple[Callable[[StepRecord], Iterator[str]], Forgery], ...] = (
    (checks.one_outcome, _set("batch", GOOD, error="refused")),
    (checks.one_outcome, _set("saved", GOOD, error="restore_needed")),
    (checks.one_outcome, _set("batch", GOOD, step=-1)),
    (checks.one_outcome, _second_holder),
    (checks.exact_result, _set("call", {**GOOD, "op": "exact"}, output=1)),
    (checks.exact_result, _set("call", {**GOOD, "op": "float"}, total=0.5)),
    (checks.exact_result, _set("call", {**GOOD, "op": "halo", "provisional": 1}, output=1)),
    (checks.same_bits, _set("call", {**GOOD, "op": "float"}, output=1)),
    (checks.same_bits, _set("saving", {}, field=1)),
    (checks.nothing_partial, _set("call", {}, intact=0)),
    (checks.nothing_partial, _set("call", {}, error="refused", zeroed=0)),
    (checks.nothing_partial, _set("batch", {}, kept=0)),
    (checks.nothing_partial, _set("restore", {"error": "no_checkpoint"}, untouched=0)),
    (checks.batch_is_one_collective, _set("call", {**GOOD, "provisional": 1}, provisional=0)),
    (checks.batch_is_one_collective, _set("batch", GOOD, seq=-1)),
    (checks.batch_is_one_collective, _go_on_after_a_failure),
    (checks.spoiled_batches_fail, _set("batch", GOOD, spoiling=1)),
    (checks.spoiled_batches_fail, _set("batch", {"error": "refused"}, culprits=())),
    (checks.only_due_errors, _set("saved", GOOD, error="membership_changed", reason="")),
    (checks.only_due_errors, _set("flushed", GOOD, error="moved", reason="")),
    (checks.evictions_have_a_cause, _set("batch", GOOD, error="evicted")),
    (checks.evictions_have_a_cause, _set("batch", GOOD, error="isolated")),
    (checks.always_whole, _set("batch", GOOD, members=(0,))),
    (checks.nobody_runs_ahead, _set("probe", {}, error="none")),
    (checks.nobody_runs_ahead, _forget_the_restores),
    (checks.restored_as_saved, _set("restore", GOOD, field=1)),
    (checks.restored_as_saved, _set("restore", GOOD, nonce=1)),
    (checks.nothing_confirmed_is_lost, _restores(save=(0, 0))),
    (checks.nothing_confirmed_is_lost, _restores(error="no_checkpoint")),
    (checks.nothing_confirmed_is_lost, _restores(error="state_lost")),
    (checks.a_loss_is_no_first_start, _restores(error="no_checkpoint")),
    (checks.nothing_follows_the_end, _set("finished", GOOD, seq=0)),
    (checks.nothing_confirmed_is_lost, _restore_a_failed_save),
    (checks.nothing_confirmed_is_lost, _forget_the_disk),
    (checks.nothing_confirmed_is_lost, _deny_a_save),
    (checks.never_begins_afresh, lambda record: record.lines["joined"][-1].update(rejoined=False)),
    (checks.numbers_go_forward, _set("restore", GOOD, next=0)),
    (checks.retired_nodes_stay_out, _retire_a_busy_node),
    (checks.ranks_go_home, _stay_away),
    (checks.no_conflicts, _set("batch", {}, conflicts=1)),
    (checks.no_hang, lambda record: record.endings.append("hung")),
    (checks.no_hang, lambda record: record.lines["ended"].clear()),
    (checks.reached_its_aim, lambda record: record.lines.clear()),
)


def _copy(sound: StepRecord) -> StepRecord:
    record, lines = copy.copy(sound), {id(x): dict(x) for each in sound.lives.values() for x in each}
    record.lives, record.lines = sound.lives.copy(), sound.lines.copy()
    record.lives.update({key: [lines[id(x)] for x in each] for key, each in sound.lives.items()})
    record.lines.update({key: [lines[id(x)] for x in each] for key, each in sound.lines.items()})
    record.events, record.endings = list(sound.events), list(sound.endings)
    return record


def unnoticed(sound: StepRecord) -> Iterator[str]:
    """The checks that let a forgery pass, or have none."""
    forged = {check for check, _ in FORGERIES}
    yield from (check.__name__ for check in checks.CHECKS if check not in forged)
    for number, (check, forge) in enumerate(FORGERIES):
        record = _copy(sound)
        forge(record)
        if not set(check(record)) - set(check(sound)):
            yield f"{check.__name__} (forgery {number})"
