"""Forgeries of a record with a takeover."""

from typing import Any

import checks
import spare_checks
from record import Collective, Record


def _last_success(record: Record) -> Collective:
    return max(record.with_outcome("none"), key=lambda each: each.outcome["time"])


def _lose_a_holder(record: Record) -> None:
    first = min(record.returned(), key=lambda call: call.result["time"])
    for result in (first.result, _last_success(record).outcome):
        result.update(epoch=-1, moves=[], dead=[0])


def _move(record: Record, moves: list[list[int]], **fields: Any) -> None:
    _last_success(record).outcome.update(moves=moves, **fields)


def _change_the_bits_at_a_takeover(record: Record) -> None:
    for _, call in checks.float_sums(record):
        call.result["output"] += len(call.result["moves"])


FORGERIES = (
    (spare_checks.always_whole, lambda r: _last_success(r).outcome.update(members=())),
    (spare_checks.holders_agree, lambda r: _move(r, [[0, 99]])),
    (spare_checks.holders_agree, lambda r: _move(r, [[0, 2]], epoch=-1)),
    (spare_checks.waits_for_a_holder, _lose_a_holder),
    (spare_checks.one_rank_for_life, lambda r: r.lines["joined"].append({"life": (0, 0, 2)})),
    (checks.same_bits, _change_the_bits_at_a_takeover),
)
