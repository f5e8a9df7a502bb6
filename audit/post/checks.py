"""One function for each promise."""

import collections
from collections.abc import Iterator

from record import ENDINGS
from steps.checks import no_hang
from steps.evictions import evictions_have_a_cause
from steps.jobs import Line, where

from .jobs import PostRecord

Breaches = Iterator[str]


def _pairs(record: PostRecord) -> Iterator[tuple[Line | None, Line]]:
    """Each receive that succeeded, in order of time, after the send that it names."""
    sends = {line["id"]: line for line in record.lines["send"]}
    return ((sends.get(x["id"]), x) for x in record.lines["received"] if x["error"] == "none")


def whole_and_once(record: PostRecord) -> Breaches:
    seen: set[int] = set()
    for send, got in _pairs(record):
        told = got["from"], got["me"], got["tag"], got["bytes"], got["crc"]
        if not send or told != (send["me"], send["to"], send["tag"], send["bytes"], send["crc"]):
            yield f"{where(got)} is not what was sent: {send}"
        if got["id"] in seen:
            yield f"{where(got)} came twice"
        seen.add(got["id"])


def in_order(record: PostRecord) -> Breaches:
    """Every receive fits all of its sender's messages, so it must take the next of its round."""
    queues: dict[tuple[object, ...], list[int]] = collections.defaultdict(list)
    for line in record.lines["send"]:
        queues[line["life"], line["to"], line["round"]].append(line["id"])
    for send, got in _pairs(record):
        if send and (queue := queues[send["life"], send["to"], send["round"]]) and queue.pop(0) != got["id"]:
            yield f"{where(got)} passed an earlier message"


def nothing_crosses(record: PostRecord) -> Breaches:
    """A change of members, a save and a restore each lie between two rounds."""
    for send, got in _pairs(record):
        if send and send["round"] != got["round"]:
            yield f"{where(got)} took a message of round {send['round']} in round {got['round']}"


def nothing_is_lost(record: PostRecord) -> Breaches:
    agreed = {line["round"] for line in record.lines["vote"] if line["error"] == "none"}
    taken = {got["id"] for _, got in _pairs(record)}
    for send in record.lines["send"]:
        if send["round"] in agreed and send["id"] not in taken:
            yield f"{where(send)} was never received, though its round succeeded"


def fails_with_its_collective(record: PostRecord) -> Breaches:
    """So a cut or a pause only delays a message. After a refused save, a barrier has the error."""
    votes = {(line["life"], line["round"]): line["error"] for line in record.lines["vote"]}
    for line in record.of("sent", "received"):
        due = votes.get((line["life"], line["round"]))
        is_due = line["error"] == due or due in ENDINGS
        is_change = line["error"] in ("membership_changed", "restore_needed")
        if line["error"] not in ("none", *ENDINGS) and not (is_change and (is_due or due is None)):
            yield f"{where(line)} gave {line['error']}, and its round {due}"


def crossed_saves_are_refused(record: PostRecord) -> Breaches:
    for line in record.lines["saved"]:
        if line["error"] == ("none" if line["crossed"] else "refused"):
            yield f"{where(line)} gave {line['error']}"


def no_conflicts(record: PostRecord) -> Breaches:
    yield from (f"{where(line)} saw conflicts" for line in record.lines["vote"] if line["conflicts"])


def reached_its_aim(record: PostRecord) -> Breaches:
    if not any(_pairs(record)):
        yield "no message was received"


CHECKS = (
    whole_and_once,
    in_order,
    nothing_crosses,
    nothing_is_lost,
    fails_with_its_collective,
    crossed_saves_are_refused,
    no_conflicts,
    evictions_have_a_cause,
    no_hang,
    reached_its_aim,
)
