"""Forgeries of what incarnations and communicators are told, and of what faults cost."""

import dataclasses
from typing import Any

import checks
import communicator_checks as communicators
import health_checks as health
import life_checks as lives
from record import Call, Collective, Record

Line = dict[str, Any]
HOUR = 3600 * 10**9


def _a_sum(record: Record) -> Collective:
    return next(
        each
        for each in record.with_outcome("none")
        if len(each.decided) > 2
        and each.decided[0].issue["op"] == "allreduce"
        and each.decided[0].issue["element"] != "rounded"
    )


def _a_result(record: Record) -> Line:
    return _a_sum(record).decided[1].result


def _last_call(record: Record) -> Call:
    return max(record.returned(), key=lambda call: call.result["time"])


def _a_return(record: Record, event: str) -> Line:
    """The last such line about the world by a process that was restarted."""
    lines = (
        line
        for line in record.lines[event]
        if line["life"][1] and line.get("comm", "world@0") == "world@0"
    )
    return max(lines, key=lambda line: line["time"])


def _with_timeouts(record: Record, **fields: Any) -> None:
    """Makes it a job with the usual timeouts, on a host that never stood still."""
    record.scenario = dataclasses.replace(record.scenario, settings={}, **fields)
    record.lines["usage"].clear()


def _hold_a_rank_twice(record: Record) -> None:
    each = _a_sum(record)
    each.decided.append(dataclasses.replace(each.decided[0], life=(each.decided[0].life[0], 99, 1)))


def _go_on_after_an_eviction(record: Record) -> None:
    min(record.returned(), key=lambda call: call.result["time"]).result["error"] = "evicted"


def _come_back_unawares(record: Record) -> None:
    """Its first life is off the record, so `admission` cannot know better."""
    record.lines["joined"] = [{**_a_return(record, "joined"), "rejoined": 0}]


def _split_and_fail(record: Record) -> None:
    next(call for call in record.returned() if call.result.get("part")).result["error"] = "refused"


def _end_a_subgroup(record: Record, *answers: Line, deadline: int = 0) -> None:
    """Of ranks 0 and 2, which nothing strikes. Only rank 0 calls."""
    common: Line = {"life": (0, 0, 1), "me": 0, "name": "forged", "asked": (0, 2)}
    called = {"time": 0, "parent": "world@0", "deadline": deadline}
    record.lines["subgroup_called"].append({**common, **called})
    usual = {"time": _last_call(record).result["time"], "left": (), "came": (), "culprits": ()}
    record.lines["subgroup_returned"] += [{**common, **usual, **answer} for answer in answers]


def _evict_after_a_short_pause(record: Record) -> None:
    call = _last_call(record)
    call.result["error"] = "evicted"
    pause = {"event": "pause", "nodes": [call.life[0]], "duration_ns": 1.9e9}
    record.events.append({**pause, "time_ns": call.result["time"]})
    call.result["time"] += 3 * 10**9


def _cut_a_healthy_link(record: Record) -> None:
    _with_timeouts(record)
    _a_result(record)["cuts"] = [[6, 7]]


def _stand_still(record: Record) -> None:
    max(record.decided.values(), key=lambda each: each.outcome["time"]).outcome["time"] += HOUR


def _stand_still_under_recurring_faults(record: Record) -> None:
    _stand_still(record)
    record.scenario = dataclasses.replace(record.scenario, recurring=True)
    record.events.append({"event": "cut", "time_ns": 0, "links": [[6, 7]]})


def _overlook_a_deadline(record: Record) -> None:
    _with_timeouts(record)
    punctual, late = _a_sum(record).decided[:2]
    punctual.issue["deadline"] = 1
    punctual.result["started"] = _last_call(record).result["time"] + HOUR
    late.issue["time"] = punctual.result["started"] + 3 * 10**9


def _grow_a_leader_by_one_byte_too_many(record: Record) -> None:
    line = [each for each in record.lines["usage"] if each["life"][0] == 0][-1]
    line["peak"] = 2 * line["own"] + health.LIBRARY_BYTES + 1


def _log_while_healthy(record: Record) -> None:
    _with_timeouts(record, quiet=True)
    record.lines["logged"].append("a forged warning")


CHANGED = {"error": "membership_changed", "left": (1,)}
MISSED = {"error": "deadline_missed", "culprits": (1,)}
FORGERIES = (
    (checks.same_bits, lambda r: _a_result(r).update(output=-1)),
    (checks.order, lambda r: _a_result(r).update(request_number=-1)),
    (checks.buffers_given_back, lambda r: _a_result(r).update(written_early=1)),
    (checks.admission, lambda r: _a_return(r, "closed").update(successes=-1)),
    (lives.one_holder, _hold_a_rank_twice),
    (lives.endings_are_final, _go_on_after_an_eviction),
    (lives.newcomers_are_told, lambda r: _a_return(r, "open").update(members=(0,))),
    (lives.newcomers_are_told, lambda r: _a_return(r, "open").update(rank=0)),
    (lives.newcomers_are_told, _come_back_unawares),
    (communicators.places_are_right, lambda r: _a_return(r, "open").update(rank=0)),
    (communicators.places_are_right, lambda r: _a_return(r, "open").update(position=(9, 9))),
    (communicators.places_are_right, lambda r: _a_return(r, "open").update(ranks=tuple(range(99)))),
    (communicators.places_are_right, lambda r: _a_return(r, "closed").update(members=(0,))),
    (communicators.places_are_right, _split_and_fail),
    (
        communicators.subgroups_fail_alike,
        lambda r: _end_a_subgroup(r, CHANGED, {**CHANGED, "left": (0,)}),
    ),
    (communicators.subgroups_fail_for_a_cause, lambda r: _end_a_subgroup(r, CHANGED)),
    (communicators.subgroups_fail_for_a_cause, lambda r: _end_a_subgroup(r, MISSED)),
    (
        communicators.subgroups_fail_for_a_cause,
        lambda r: _end_a_subgroup(r, {**MISSED, "culprits": ()}, deadline=1),
    ),
    (communicators.subgroups_fail_for_a_cause, lambda r: _end_a_subgroup(r, {"error": "mismatch"})),
    (health.short_faults_evict_nobody, _evict_after_a_short_pause),
    (health.healthy_links_stay, _cut_a_healthy_link),
    (health.outcomes_keep_coming, _stand_still),
    (health.outcomes_keep_coming, _stand_still_under_recurring_faults),
    (health.deadlines_are_kept, _overlook_a_deadline),
    (health.memory_is_bounded, lambda r: r.lines["usage"][-1].update(peak=1 << 31)),
    (health.memory_is_bounded, _grow_a_leader_by_one_byte_too_many),
    (health.healthy_jobs_are_quiet, _log_while_healthy),
)
