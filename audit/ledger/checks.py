"""One function for each promise."""

import functools
import re
from collections.abc import Hashable, Iterator

import numpy as np

from model import EAST_SOUTH_WEST_NORTH

from .record import Entry, Head, LedgerRecord

Breaches = Iterator[str]
LENGTHS = (1, 100, 300, 9000, 150_000)
MISMATCH, REFUSED, RESTORE_NEEDED = 3, 11, 12
NO_STATE = (13, 15)  # No checkpoint, and a state that is lost.
ENDINGS = (5, 6, 14, 16)  # Evicted, isolated, moved and stopped.


@functools.lru_cache(maxsize=256)
def _digest(first: int, stride: int, count: int) -> int:
    places = np.arange(count)
    return int(((first % 2**36 + stride * places) & (2**36 - 1)) @ (places % 251 + 1))


def _after(entry: Entry) -> Head:
    step, chain = entry.head
    for nonce in entry.nonces:
        chain = (31 * chain + nonce) % 2**55
    return step + 1, chain


def exact_result(record: LedgerRecord) -> Breaches:
    """Provisional ones too."""
    job, per_node = record.scenario, record.scenario.ranks_per_node
    sent = {(x.rank, x.sent): (*x.head, *x.numbers) for x in record.entries["sent"]}
    for entry in record.entries["gathered"]:
        rows = tuple(word for key in enumerate(entry.nonces) for word in sent.get(key, ()))
        if rows != entry.numbers or entry.nonces[entry.rank] != entry.sent:
            yield f"{entry} is not what the ranks sent"
    for entry in record.entries["summed"]:
        due = _digest(sum(entry.nonces), len(entry.nonces), LENGTHS[entry.head[0] % 5])
        if entry.numbers != (due,):
            yield f"{entry} is wrong"
    for entry in record.entries["halo"]:
        nodes = (job.beside(job.home_of(entry.rank), step) for step in EAST_SOUTH_WEST_NORTH)
        ranks = (job.homes.index(node) * per_node + entry.rank % per_node for node in nodes)
        if entry.numbers != tuple(entry.nonces[x] + (side + 2) % 4 for side, x in enumerate(ranks)):
            yield f"{entry} is wrong"


def same_bits(record: LedgerRecord) -> Breaches:
    """In every language and attempt, in a batch or not."""
    first: dict[int, Entry] = {}
    for entry in record.entries["bits"]:
        if (other := first.setdefault(entry.head[0] % 5, entry)).numbers != entry.numbers:
            yield f"{entry} differ from {other}"


def _blames_a_bad_disk(record: LedgerRecord, entry: Entry) -> bool:
    """Or one that was bad, if the run has not yet flushed twice since."""
    bad: list[int] = []
    for line in (each for each in record.story if each["event"] in ("bad_disk", "good_disk")):
        bad = line.get("machines", []) if line["time"] < entry.time else bad
    named = set(map(int, re.findall(r"/disk(\d+)\b", entry.reason)))
    return entry.event in ("saved", "flushed") and bool(named) and named <= set(bad)


def one_outcome(record: LedgerRecord) -> Breaches:
    """A `mismatch` is due only once a rank has finished."""
    first: dict[Hashable, Entry] = {}
    end = min((entry.time for entry in record.entries["finished"]), default=2**63)
    for event in "stepped", "saved", "flushed", "restored":
        for entry in (x for x in record.entries[event] if x.numbers[0] not in ENDINGS):
            status, number = entry.numbers
            other = first.setdefault((entry.attempt, event, number), entry)
            if other.numbers != entry.numbers:
                yield f"{entry} gave {status}, and {other} {other.numbers[0]}"
            if status == REFUSED and _blames_a_bad_disk(record, entry):
                continue
            if status not in (0, RESTORE_NEEDED, *NO_STATE, MISMATCH * (entry.time > end)):
                yield f"{entry} gave {status}"


def attempts_never_mix(record: LedgerRecord) -> Breaches:
    """All who meet in a call are of one attempt, and have one history."""
    senders = {(entry.rank, entry.sent): entry for entry in record.entries["sent"]}
    for nonces, entry in {x.nonces: x for x in record.entries["gathered"]}.items():
        met = [senders[key] for key in enumerate(nonces) if key in senders]
        if len({(each.attempt, each.head) for each in met}) > 1:
            yield f"{entry} mixes {sorted({(each.attempt, each.head) for each in met})}"


def one_holder(record: LedgerRecord) -> Breaches:
    """Once a place's or a rank's next holder has had a success, the last begins no step that has."""
    lives: dict[Hashable, dict[str, list[Entry]]] = {}
    for entry in record.good("stepped"):
        for held in entry.rank, entry.life.split(".")[0]:
            lives.setdefault((entry.attempt, held), {}).setdefault(entry.life, []).append(entry)
    for holders in (list(each.values()) for each in lives.values()):
        for old, new in zip(holders, holders[1:], strict=False):
            if old[-1].sent > new[0].time or old[-1].numbers >= new[0].numbers:
                yield f"{old[-1]} succeeded after {new[0]}"


def restored_as_saved(record: LedgerRecord) -> Breaches:
    """A restore that fails leaves the fresh state."""
    reached = {(0, 0), *map(_after, record.good("stepped"))}
    for entry in record.entries["restored"]:
        if entry.head not in (reached if entry.numbers[0] == 0 else {(0, 0)}):
            yield f"{entry} gave a state that nobody had"
    for entry in record.entries["field"]:
        if entry.numbers != (_digest(entry.head[1] + entry.rank, 1, 2000),):
            yield f"{entry} does not belong to its rank and step"


def nothing_confirmed_is_lost(record: LedgerRecord) -> Breaches:
    """All that was ever confirmed lies on one history, and no later restore goes back behind it."""
    parents = {_after(entry): entry.head for entry in record.good("stepped")}

    def descends(head: Head, ancestor: Head) -> bool:
        while head[0] > ancestor[0] and head in parents:
            head = parents[head]
        return head == ancestor

    confirmed = record.good("flushed" if record.scenario.named else "saved")
    firsts = sorted({x.head: x for x in reversed(confirmed)}.values(), key=lambda x: x.head)
    for old, new in zip(firsts, firsts[1:], strict=False):
        if not descends(new.head, old.head):
            yield f"{new} does not go on from {old}"
    # A rank that was frozen writes its line late, so the first rank's time counts.
    restores = (x for x in reversed(record.entries["restored"]) if x.numbers[0] in (0, *NO_STATE))
    for entry in {(x.attempt, x.numbers, x.head): x for x in restores}.values():
        for old in [each for each in firsts if each.time < entry.time][-1:]:
            if not descends(entry.head, old.head):
                yield f"{entry} went back past {old}"


def finished_stays_so(record: LedgerRecord) -> Breaches:
    """An exit with 0 means that every rank has finished, and that none ever starts again."""
    job = record.scenario
    ends = [line["time"] for line in record.story if line.get("code") == 0]
    for end in ends[:1]:
        last = [entry for entry in record.entries["finished"] if entry.time < end]
        ranks = {x.rank for x in last if (x.attempt, x.head) == (last[-1].attempt, last[-1].head)}
        if len(ranks) < len(job.homes) * job.ranks_per_node:
            yield f"a launcher exited with 0 when only ranks {sorted(ranks)} had finished"
        yield from (f"{x} after an exit with 0" for x in record.entries["joined"] if x.time > end)
    lives = {(entry.attempt, entry.rank): entry.life for entry in record.entries["finished"]}
    struck = job.ranks_per_node * (job.columns if job.named else 1)
    again = [x for x in record.entries["finished"] if lives[x.attempt, x.rank] != x.life]
    if len(again) > struck:
        yield f"{len(again)} ranks finished twice in one attempt, which is more than were struck"


def _times_of(record: LedgerRecord, **wanted: object) -> list[int]:
    return [line["time"] for line in record.story if wanted.items() <= line.items()]


def stops_lose_nothing(record: LedgerRecord) -> Breaches:
    """After an exit with 75, the run goes on from the last step that any rank had made."""
    steps, restores = record.good("stepped"), record.good("restored")
    for end in _times_of(record, event="exit", code=75):
        last = max((x for x in steps if x.time < end), key=lambda entry: entry.sent)
        for entry in [x for x in restores if x.time > end and x.attempt != last.attempt][:1]:
            if entry.head != _after(last):
                yield f"{entry}, though the run stopped after {last}"


def refusals_start_nothing(record: LedgerRecord) -> Breaches:
    """With another command or no disks, and once the run was stopped for good."""
    for since in _times_of(record, event="barred"):
        until = min((x for x in _times_of(record, event="unbarred") if x > since), default=2**63)
        joins = (entry for entry in record.entries["joined"] if since < entry.time < until)
        yield from (f"{entry}, though nothing was to start" for entry in joins)


def attempts_back_off(record: LedgerRecord) -> Breaches:
    for starts in (line["starts"] for line in record.story if line["event"] == "failed_attempts"):
        gaps = np.diff(starts)
        if len(starts) > record.scenario.settings.get("attempts", 10):
            yield f"it made {len(starts)} attempts in vain"
        if any(not min(2**at, 16) <= gap < 16 + 30 for at, gap in enumerate(gaps)):
            yield f"attempts in vain came {gaps.round(1)} s apart"


def computes_in_time(record: LedgerRecord) -> Breaches:
    """A named run does within 30 s of having all its machines. A starved host can fail this."""
    seconds, since = record.longest_wait()
    if seconds > 30 and record.scenario.named and not record.scenario.timeless:
        yield f"no step succeeded for {seconds:.1f} s, from {since / 1e9:.1f}"


def no_hang(record: LedgerRecord) -> Breaches:
    """A named run ends with 0. Another may fail if its end is struck, but alike on all machines."""
    stuck = [line for line in record.story if line["event"] == "stuck"]
    yield from (f"it never came to {line['waiting_for']}" for line in stuck)
    exits = [line for line in record.story if line["event"] == "exit"]
    for line in (each for each in exits if each.get("due") not in (None, each["code"])):
        yield f"machine {line['machine']} exited with {line['code']}, where {line['due']} was due"
    codes = {line["code"] for line in exits if line.get("due") is None}
    if len(codes | ({0} if record.scenario.named else set())) > 1:
        yield f"launchers exited with {sorted(codes)}"


CHECKS = (
    exact_result,
    same_bits,
    one_outcome,
    attempts_never_mix,
    one_holder,
    restored_as_saved,
    nothing_confirmed_is_lost,
    finished_stays_so,
    stops_lose_nothing,
    refusals_start_nothing,
    attempts_back_off,
    computes_in_time,
    no_hang,
)
