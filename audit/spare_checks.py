"""Checks that spares keep a job whole. `one_holder`, `no_silent_change` and `same_bits` do the rest."""

from collections.abc import Iterator
from typing import Any

from record import Record


def always_whole(record: Record) -> Iterator[str]:
    for each in record.with_outcome("none", "root_gone") if record.scenario.spares else ():
        if len(each.outcome["members"]) < len(each.decided[0].comm["ranks"]):
            yield f"{each} ran without some of its ranks"


def _holders(record: Record, result: dict[str, Any]) -> dict[int, int]:
    """By home, under the map that a rank knew as its call returned. Dead nodes hold nothing."""
    moved = dict(result["moves"])
    holders = {home: moved.get(home, home) for home in record.scenario.homes}
    return {home: node for home, node in holders.items() if node not in result["dead"]}


def holders_agree(record: Record) -> Iterator[str]:
    maps: dict[int, dict[int, int]] = {}
    for call in record.returned() if record.scenario.spares else ():
        holders = _holders(record, call.result)
        if maps.setdefault(call.result["epoch"], holders) != holders:
            yield f"{call} knows other holders under map {call.result['epoch']} than others do"
        if len(set(holders.values())) < len(holders):
            yield f"{call} knows of a node that holds two nodes' ranks"


def waits_for_a_holder(record: Record) -> Iterator[str]:
    """Nothing is begun and succeeds under a map in which some rank has no holder."""
    known_since: dict[int, int] = {}
    for call in record.returned() if record.scenario.spares else ():
        if len(_holders(record, call.result)) < len(record.scenario.homes):
            epoch, time = call.result["epoch"], call.result["time"]
            known_since[epoch] = min(time, known_since.get(epoch, time))
    for each in record.with_outcome("none"):
        since = known_since.get(each.outcome["epoch"])
        if since and min(call.issue["time"] for call in each.calls) > since:
            yield f"{each} succeeded while a rank had no holder"


def one_rank_for_life(record: Record) -> Iterator[str]:
    for line in record.lines["joined"] if record.scenario.spares else ():
        if line["life"][2] > 1:
            yield f"{line['life']} was admitted twice"


CHECKS = (always_whole, holders_agree, waits_for_a_holder, one_rank_for_life)
