"""Holds each eviction of a running process against the faults that might explain it.

An excuse lapses when the node next succeeds on the world. All members were then at work on that call,
so none held a vote from before it, which a later leader would have been bound to honour.
"""
import collections
import itertools
import math
from collections.abc import Collection, Iterator
from typing import Any, Optional

import machines
from job import Scenario
from record import ENDINGS, Call, Record

# The launcher logs a fault before the nodes hear of it, or of its end, and a death after they do.
LAG = 1e9
LASTING = ("cut", "corrupt", "slow", "flap", "lose", "slow_port")

Fault = tuple[float, float, Collection[int], Collection[frozenset[int]]]  # From, until, nodes, links.
Absence = tuple[float, float, int]  # From, until, node.
Ending = tuple[int, Call, float, float]  # Node, call, since, until.


def _nodes_of(scenario: Scenario, machine: int) -> range:
    count = scenario.rows * scenario.columns // scenario.machines
    return range(machine * count, (machine + 1) * count)


def _faults_of_machines(record: Record, only_silence: bool) -> Iterator[Fault]:
    ends = {event["of"]: event["time_ns"] for event in record.events if "of" in event}
    for event in (each for each in record.events if "lasts" in each):
        span = event["time_ns"], ends.get(event["time_ns"], math.inf)
        nodes = _nodes_of(record.scenario, event["machine"])
        if event["event"] == "freeze":
            yield *span, nodes, ()
        elif "sender" in event and (event.get("percent") == 100 or not only_silence):
            pairs = itertools.product(nodes, _nodes_of(record.scenario, event["sender"]))
            yield *span, (), set(map(frozenset, pairs))


def faults_of(record, only_silence=False):
    """Yields each Fault. A slow or lossy link is not silent, nor is a node whose leader runs."""
    scenario, troubled = record.scenario, collections.defaultdict(list)
    for event in record.events:
        kind, time = event["event"], event["time_ns"]
        links = [frozenset(link) for link in event.get("links", ())]
        if kind in ("pause", "stall"):
            yield time, time + event["duration_ns"], event["nodes"], links
        # The launcher heals whatever ails a link, and by_hand.py only faults of these very links.
        together = () if scenario.by_hand is None else tuple(map(tuple, event.get("links", ())))
        for link in links:
            if kind in (("cut",) if only_silence else LASTING):
                troubled[link, together].append(time)
            elif kind == "heal" and (link, together) in troubled:
                yield troubled.pop((link, together))[0], time, (), (link,)
    yield from ((times[0], math.inf, (), (link,)) for (link, _), times in troubled.items())
    yield from _faults_of_machines(record, only_silence)
    for stop in record.stops:
        node, slot = divmod(stop["process"], scenario.ranks_per_node)
        if slot == 0 or not only_silence:
            yield stop["from"], stop["until"], (node,), ()


def _first_endings(record):
    """By node and incarnation."""
    first = {}
    for call in sorted(record.returned(), key=lambda call: call.result["time"]):
        if call.error in ENDINGS:
            first.setdefault((call.life[0] // record.scenario.ranks_per_node, *call.life[1:]), call)
    return first


def _kills(record: Record) -> Iterator[tuple[float, int]]:
    """When the audit killed a process of which node. Each time was taken before the signal."""
    for event in record.events:
        if event["event"] in ("kill", "restart"):
            yield from ((event["time_ns"], node) for node in event["nodes"])
        elif event["event"] in machines.KILLS:
            nodes = _nodes_of(record.scenario, event["machine"])
            yield from ((event["time_ns"], node) for node in nodes)
    for kill in record.kills:
        yield kill["time"], kill["process"] // record.scenario.ranks_per_node


def _ends(record: Record) -> Iterator[tuple[float, float, int, Optional[Call]]]:
    """When an incarnation's end was noted, when its node was back, the node, and the call that told
    it, if it still ran."""
    per_node = record.scenario.ranks_per_node
    ends = [(event["time_ns"], event["node"], None) for event in record.events
            if event["event"] == "end" and (event["signal"] or event.get("code"))]
    ends += [(time, node, None) for time, node in _kills(record)]
    ends += [(call.result["time"], call.life[0] // per_node, call)
             for call in _first_endings(record).values()]
    ends += [(line["time"], line["life"][0] // per_node, None) for line in record.lines["abandons"]]
    for time, node, ending in ends:
        back = min((line["time"] for line in record.lines["joined"]
                    if line["life"][0] // per_node == node and line["time"] > time),
                   default=math.inf)
        yield time, back, node, ending


def absences_of(record):
    """Yields (from, until, node) for each time that a node may have been no member."""
    for time, back, node, _ in _ends(record):
        yield _last_success(record, node, time), back, node


def _shown_absences(record: Record) -> Iterator[tuple[Absence, Optional[Call]]]:
    """Likewise, but from the first sign. One that was put out may be the last to hear of it."""
    changes = [call.result["time"] for call in record.returned()
               if call.error in ("membership_changed", "restore_needed")]
    for time, back, node, ending in _ends(record):
        if ending:
            last = _last_success(record, node, time)
            time = min((change for change in changes if last < change < time), default=time)
        yield (time, back, node), ending


def _last_success(record, node, before):
    """When the node began it."""
    return max((call.issue["time"] for call in record.world_successes[node]
                if call.result["time"] < before), default=0)


def declared_damage(scenario):
    declared = scenario.settings
    dead = {int(each) for each in declared.get("dead", "").split(",") if each}
    return dead, {frozenset(map(int, each.split("-")))
                  for each in declared.get("cut", "").split(",") if each}


def is_with_a_majority(scenario, node, away, cuts, out_of_the_map=()):
    dead, never_work = declared_damage(scenario)
    dead, cuts = dead.union(out_of_the_map), cuts | never_work
    reached, edge = set(), [node]
    while edge:
        one = edge.pop()
        if one is None or one in reached or one in away or one in dead:
            continue
        reached.add(one)
        others = (scenario.neighbour(one, step) for step in ((0, 1), (1, 0), (0, -1), (-1, 0)))
        edge += (other for other in others if frozenset((one, other)) not in cuts)
    return 2 * len(reached) > scenario.rows * scenario.columns - len(dead)


def _was_dying(record: Record, node: int, start: int, since: float, until: float) -> bool:
    """A death that was logged later must have had an earlier cause, or be the process's own doing."""
    scenario = record.scenario
    doomed = [rank // scenario.ranks_per_node for rank in (scenario.dies_at_end,) if rank is not None]
    has_cause = scenario.corner or node in doomed
    has_cause |= "kill" in "".join(scenario.strikes.get(node, ())[start:start + 1])
    has_cause |= any(one == node and since <= time <= until for time, one in _kills(record))
    return any(event["event"] == "end" and event["signal"] and
               (event["node"], event["start"]) == (node, start) and
               event["time_ns"] <= until + LAG * has_cause for event in record.events)


def unasked_endings(record):
    """Yields (node, call, since, until) for each incarnation that was put out while it ran."""
    for (node, start, joins), call in _first_endings(record).items():
        until = call.result["time"]
        since = _last_success(record, node, until) - LAG
        gave_up = any(line["life"][0] // record.scenario.ranks_per_node == node and
                      line["life"][1:] == (start, joins) and since <= line["time"] <= until
                      for line in record.lines["abandons"])
        # Such a machine logs no deaths.
        lost_launcher = any(event["event"] in machines.KILLS and 0 <= until - event["time_ns"] <= LAG
                            and node in _nodes_of(record.scenario, event["machine"])
                            for event in record.events)
        was_asked = gave_up or lost_launcher or _was_dying(record, node, start, since, until)
        if call.error == "isolated" or not was_asked:
            yield node, call, since, until


def _nanoseconds(settings: dict[str, Any], name: str, default: str) -> float:
    text = settings.get(name, default)
    return float(text[:-2]) * 1e6 if text.endswith("ms") else float(text[:-1]) * 1e9


def _time_out_of_reach(scenario: Scenario, ending: Ending, silences: list[Fault],
                       absences: list[Absence]) -> float:
    """Two heartbeats in reach begin the count again."""
    node, call, since, until = ending
    respite = 2 * _nanoseconds(scenario.settings, "heartbeat", "100ms")
    is_isolated = call.error == "isolated"
    faults = silences * (is_isolated or scenario.settings.get("evict-silent") != "false")
    edges = {time for each in faults + absences for time in each[:2] if since < time < until}
    longest, length, last = 0.0, 0.0, -math.inf
    for start, end in itertools.pairwise(sorted({since, until, *edges})):
        absent = [each for each in absences if each[0] <= start < each[1]]
        active = [fault for fault in faults if fault[0] <= start < fault[1]]
        gone = {each[2] for each in absent}
        away = gone.union(*(fault[2] for fault in active))
        cuts = {link for fault in active for link in fault[3]}
        unmapped = {one for began, _, one in absent if began < since}
        if is_with_a_majority(scenario, node, away, cuts, unmapped):
            continue
        # Most of those that run have heard from it throughout, and only wait for paused nodes.
        if (not is_isolated and is_with_a_majority(scenario, node, (), cuts, away)
                and is_with_a_majority(scenario, node, gone, cuts, unmapped)):
            continue
        counts = not (is_isolated and node in away)  # Its own pauses are no wait.
        length = length * (start <= last + respite) + (end - start) * counts
        longest, last = max(longest, length), end
    return longest


def times_out_of_reach(record: Record) -> Iterator[tuple[Any, float, float]]:
    """Each call that put a node out, the longest time for which that had no majority, and the most
    that the promises have it outlast. One eviction explains another only once it has a cause itself."""
    scenario = record.scenario
    unexplained = {ending[1]: ending for ending in unasked_endings(record)}
    silences = list(faults_of(record, only_silence=True))
    all_absences = list(_shown_absences(record)) if unexplained else []
    suspicion = _nanoseconds(scenario.settings, "suspicion-timeout", "3s")
    harmless = {"evicted": max(2 / 3 * suspicion, suspicion - 1e9),
                "isolated": 0.9e9 * scenario.isolation_seconds}
    longest, has_news = {}, True
    while has_news:
        has_news = False
        for call, ending in list(unexplained.items()):
            absences = [each for each, told_by in all_absences
                        if each[2] != ending[0] and told_by not in unexplained]
            longest[call] = _time_out_of_reach(scenario, ending, silences, absences)
            if longest[call] > harmless[call.error]:
                del unexplained[call]
                has_news = True
    yield from ((call, time, harmless[call.error]) for call, time in longest.items())


def excuses_lapse(record):
    for call, longest, _ in times_out_of_reach(record):
        if not longest:
            yield f"{call} gave {call.error}, with no fault to blame since its last success"
