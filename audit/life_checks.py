"""Checks on incarnations: who holds a rank, what a newcomer is told, and that endings are final."""

import collections
import math
from collections.abc import Iterator

from record import ENDINGS, Call, Record


def one_holder(record: Record) -> Iterator[str]:
    for each in record.decided.values():
        for rank, count in collections.Counter(call.rank for call in each.decided).items():
            if count > 1:
                yield f"{each}: {count} incarnations of rank {rank} have an outcome"


def endings_are_final(record: Record) -> Iterator[str]:
    """On all of a rank's communicators, where `order` looks at one."""
    first: dict[tuple[int, ...], Call] = {}
    for call in sorted(record.returned(), key=lambda call: call.result["time"]):
        ending = first.get(call.life)
        if ending and call.issue["time"] > ending.result["time"] and call.error != ending.error:
            yield f"{call} gave {call.error}, after {ending} gave {ending.error}"
        if call.error in ENDINGS:
            first.setdefault(call.life, call)


def newcomers_are_told(record: Record) -> Iterator[str]:
    """A rank that comes back goes on right after the collective that its coming failed."""
    returned = {line["life"] for line in record.lines["joined"] if line["rejoined"]}
    for line in record.lines["open"]:
        coming = record.decided.get((line["comm"], line["seq"] - 1))
        if coming and line["life"] in returned:
            if line["rank"] not in coming.outcome["came"]:
                yield f"{line['life']} goes on after {coming}, which does not say that it came"
            if line["members"] != coming.outcome["members"]:
                yield f"{line['life']} was told of other members than {coming}"
    began = min((each.outcome["time"] for each in record.decided.values()), default=math.inf)
    born = {line["life"][:2]: line["time"] for line in record.lines["started"]}
    for line in record.lines["joined"]:
        if born.get(line["life"][:2], 0) > began and not line["rejoined"]:
            yield f"{line['life']} came into a running job, and rejoined() is false"


CHECKS = (one_holder, endings_are_final, newcomers_are_told)
