"""Checks that faults cost no more than they must: in evictions, links, time, memory and warnings."""

import itertools
import math
from collections.abc import Iterator

import excuses
from record import Record

SECOND = 1e9
LIBRARY_BYTES = 48 << 20  # Besides the program's buffers, and one copy of each.
TIMEOUTS = {"heartbeat", "link-timeout", "suspicion-timeout"}

Span = tuple[float, float]


def standstills(record: Record) -> set[tuple[int, int, int]]:
    """(from, until, node) for each time of over 0.2 s in which a node says that it did not run."""
    return {
        (start, end, line["life"][0] // record.scenario.ranks_per_node)
        for line in record.lines["usage"]
        for start, end in line["pauses"]
        if end - start > 0.2 * SECOND
    }


def longest_starvation(record: Record) -> float:
    """In seconds: of the standstills that no fault explains. It tells a busy host from a bug."""
    faults = list(excuses.faults_of(record))
    lengths = (
        (end - start) / SECOND
        for start, end, node in standstills(record)
        if not any(
            node in nodes and since < end and start < until for since, until, nodes, _ in faults
        )
    )
    return max(lengths, default=0)


def short_faults_evict_nobody(record: Record) -> Iterator[str]:
    for call, longest, harmless in excuses.times_out_of_reach(record):
        if longest <= harmless:
            yield f"{call} gave {call.error}, after only {longest / SECOND:.2f} s out of reach"


def healthy_links_stay(record: Record) -> Iterator[str]:
    scenario = record.scenario
    if (
        TIMEOUTS & scenario.settings.keys()
        or scenario.bad_wires
        or (scenario.by_hand or {}).get("one_core")
    ):
        return
    dead, never_work = excuses.declared_damage(scenario)
    faults = list(excuses.faults_of(record))
    away = [*standstills(record), *excuses.absences_of(record)]
    faults += [(start, end, (node,), ()) for start, end, node in away]
    seen = set(never_work)
    for call in sorted(record.returned(), key=lambda call: call.result["time"]):
        for link in {frozenset(cut) for cut in call.result["cuts"]} - seen:
            seen.add(link)
            earlier = (fault for fault in faults if fault[0] < call.result["time"])
            if not link & dead and not any(
                link in links or link & set(nodes) for _, _, nodes, links in earlier
            ):
                yield f"{call}: the link {sorted(link)} is cut, though nothing struck it or its ends"


def _troubled_times(record: Record) -> list[Span]:
    spans = [(fault[0], fault[1]) for fault in (*excuses.faults_of(record), *standstills(record))]
    return sorted(spans + [(event["time_ns"], event["time_ns"]) for event in record.events])


def outcomes_keep_coming(record: Record) -> Iterator[str]:
    """Soon after each fault has ended, and in a `recurring` scenario also while they last."""
    scenario = record.scenario
    limit = scenario.patience / 3 * SECOND * (4 if scenario.rows * scenario.columns > 64 else 1)
    troubles = [] if scenario.recurring else _troubled_times(record)
    times = sorted(each.outcome["time"] for each in record.decided.values())
    for since, outcome in itertools.pairwise(times):
        if outcome - since > limit:
            for start, end in [
                *(span for span in troubles if span[0] < outcome),
                (outcome, outcome),
            ]:
                if start - since > limit:
                    yield f"no outcome for {(start - since) / SECOND:.0f} s from {since}"
                since = max(since, end)


def deadlines_are_kept(record: Record) -> Iterator[str]:
    """With no fault about, a call cannot succeed if a rank made it 2 s after the deadline."""
    troubles = _troubled_times(record)
    for each in [] if record.scenario.timeless else record.with_outcome("none"):
        timed = [
            call
            for call in each.decided
            if call.issue.get("deadline") and call.result.get("started")
        ]
        expiry = min(
            (call.result["started"] + call.issue["deadline"] for call in timed), default=math.inf
        )
        last = max(call.issue["time"] for call in each.decided)
        if last > expiry + 2 * SECOND:
            if not any(start < last and end + SECOND > expiry for start, end in troubles):
                yield f"{each} succeeded, though a rank was {(last - expiry) / SECOND:.1f} s late"


def memory_is_bounded(record: Record) -> Iterator[str]:
    """A local rank's copies count for it, and not again for its leader, which maps them."""
    for line in {line["life"][:2]: line for line in record.lines["usage"]}.values():
        if line["peak"] > 2 * line["own"] + LIBRARY_BYTES:
            yield f"{line['life']} held {line['peak'] >> 20} MiB, for {line['own'] >> 20} of buffers"


def healthy_jobs_are_quiet(record: Record) -> Iterator[str]:
    if record.scenario.quiet and not standstills(record):
        yield from (f"a healthy job logged: {line}" for line in record.lines["logged"])


CHECKS = (
    short_faults_evict_nobody,
    healthy_links_stay,
    outcomes_keep_coming,
    deadlines_are_kept,
    memory_is_bounded,
    healthy_jobs_are_quiet,
)
