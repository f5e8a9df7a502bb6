"""Checks on what a communicator says of itself, and on why a subgroup may fail."""

import collections
from collections.abc import Iterator
from typing import Any

import excuses
from record import ENDINGS, Record

Line = dict[str, Any]


def places_are_right(record: Record) -> Iterator[str]:
    ranks: dict[str, tuple[int, ...]] = {}
    for line in record.lines["open"]:
        me, what = line["me"], f"{line['comm']} at {line['life']}"
        if ranks.setdefault(line["comm"], line["ranks"]) != line["ranks"]:
            yield f"{what} has other ranks than elsewhere"
        if line["ranks"][line["rank"]] != me:
            yield f"{what} has another rank in its own place"
        node = record.scenario.home_of(me)
        if tuple(line["position"]) != divmod(node, record.scenario.columns):
            yield f"{what} has the position {line['position']}"
    for line in record.lines["closed"]:
        last = record.decided.get((line["comm"], line["seq"] - 1))
        if last and last.outcome["members"] != line["members"]:
            yield f"members() at {line['life']} does not follow {last}"
    for call in record.returned():
        if call.error != "none" and call.result.get("part"):
            yield f"{call} failed, and gave a communicator"


def _subgroups(record: Record) -> Iterator[tuple[str, list[Line], list[Line]]]:
    """Each one's name, its calls before anyone's outcome, and its outcomes, the earliest first."""
    calls, answers = collections.defaultdict(list), collections.defaultdict(list)
    for line in record.lines["subgroup_called"]:
        calls[line["name"], tuple(line["asked"])].append(line)
    for line in sorted(record.lines["subgroup_returned"], key=lambda line: line["time"]):
        if line["error"] not in ENDINGS:
            answers[line["name"], tuple(line["asked"])].append(line)
    for key, lines in answers.items():
        early = [call for call in calls[key] if call["time"] <= lines[0]["time"]]
        yield f"subgroup {key[0]} of {key[1]}", early, lines


def subgroups_fail_alike(record: Record) -> Iterator[str]:
    """One that came back after the first outcome was heard may get `membership_changed` instead."""
    born = {line["life"]: line["time"] for line in record.lines["joined"]}
    for name, _, (first, *rest) in _subgroups(record):
        for line in rest:
            if born[line["life"]] > first["time"]:
                alike = line["error"] in (first["error"], "membership_changed")
            else:
                alike = all(
                    line[key] == first[key] for key in ("error", "left", "came", "culprits")
                )
            if not alike:
                yield f"{name} ended otherwise at {line['life']} than at {first['life']}"


def _last_told(record: Record, called: Line) -> int:
    """When the caller made its last call on the parent whose outcome it had."""
    times = (
        int(call.issue["time"])
        for call in record.calls
        if call.life == called["life"] and call.issue["comm"] == called["parent"]
        if call.result and call.result["time"] < called["time"]
    )
    return max(times, default=0)


def subgroups_fail_for_a_cause(record: Record) -> Iterator[str]:
    absences = list(excuses.absences_of(record))
    moves = {tuple(move) for call in record.returned() for move in call.result["moves"]}
    dead, _ = excuses.declared_damage(record.scenario)
    for name, calls, (first, *_) in _subgroups(record):
        if first["error"] == "deadline_missed":
            deadline, began = calls[0]["deadline"], min(call["time"] for call in calls)
            if not deadline or first["time"] < began + deadline:
                yield f"{name} missed a deadline that had not passed"
            late = set(first["asked"]) - {call["me"] for call in calls}
            if not late <= {first["asked"][rank] for rank in first["culprits"]}:
                yield f"{name} does not name all of {sorted(late)} as late"
        elif first["error"] == "membership_changed":
            nodes = {record.scenario.home_of(rank) for rank in first["asked"]}
            nodes |= {node for home, node in moves if home in nodes}
            ends = [end for start, end, node in absences if node in nodes and start < first["time"]]
            if not nodes & dead and not (
                ends and any(_last_told(record, call) < max(ends) + excuses.LAG for call in calls)
            ):
                yield f"{name} failed, though its callers had been told of every change"
        elif first["error"] != "none":
            yield f"{name} gave {first['error']}, though all asked alike"


CHECKS = (places_are_right, subgroups_fail_alike, subgroups_fail_for_a_cause)
