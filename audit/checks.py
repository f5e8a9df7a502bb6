"""One generator for each promise in README.md. Each yields a sentence for each breach."""
import collections
import math
import re
import zlib

import coding_checks
import communicator_checks
import excuses
import health_checks
import life_checks
import long_checks
import model
import spare_checks
from job import START_TIMEOUT
from record import ENDINGS, Record

OUTCOME_FIELDS = ("error", "members", "left", "came", "culprits", "algorithm", "reason")


def has_buffers(call):
    return "arena" in call.issue


def one_outcome(record):
    for each in record.decided.values():
        for call in each.decided:
            for field in OUTCOME_FIELDS:
                if call.result[field] != each.outcome[field]:
                    yield f"{call} has {field} {call.result[field]}, unlike {each}"
            if call.rank not in call.result["members"]:
                yield f"{call} had an outcome, and is no member"


def all_called(record):
    for each in record.with_outcome("none"):
        for rank in each.outcome["members"]:
            call = each.by_rank.get(rank)
            if not call or call.issue["time"] > each.outcome["time"]:
                yield f"{each} succeeded before rank {rank} had called"


def _whole_successes(record):
    """Those that can be modelled. Other checks speak of the rest."""
    return [each for each in record.with_outcome("none")
            if set(each.outcome["members"]) == each.by_rank.keys() & each.outcome["members"]
            and all(call.rank in each.outcome["members"] for call in each.decided)
            and each.decided[0].issue.get("root", -1) in (-1, *each.outcome["members"])
            and len(_kinds_of_call(each)) == 1]


def exact_result(record):
    for each in _whole_successes(record):
        if each.decided[0].issue["op"] == "vote":
            least = min(each.by_rank[rank].issue["yes"] for rank in each.outcome["members"])
            yield from (f"{call} is wrong" for call in each.decided if call.result["yes"] != least)
        elif has_buffers(each.decided[0]):
            success = model.Success(each, record.scenario)
            yield from (f"{call} is wrong" for call in each.decided if not _is_right(call, success))


def _is_right(call, success):
    sent = success.sent[call.rank]
    arena = model.arena_before(call, sent)
    output = model.region(arena, call, "out")
    success.deliver(call.rank, output)
    if call.issue["element"] != "rounded":
        return zlib.crc32(arena) == call.result["arena"] and zlib.crc32(sent) == call.issue["input"]
    pairs = zip(model.moments(output.view(float)), call.result.get("moments", (-1, -1)))
    return all(abs(right - got) <= min(0.25, 1e-13 * right) for right, got in pairs)


def splits_as_asked(record):
    for each in _whole_successes(record):
        if each.decided[0].issue["op"] == "split":
            for call in each.decided:
                if call.result["part"] != _part(call, each, record.scenario):
                    yield f"{call} gave the ranks {call.result['part']}"


def _part(call, split, scenario):
    everyone, name = call.comm["ranks"], call.issue["name"]
    if name in ("rows", "columns", "twin", "idle"):
        def line(rank):
            row, column = divmod(scenario.home_of(rank), scenario.columns)
            return {"rows": row, "columns": column}.get(name)
        return tuple(rank for rank in everyone if line(rank) == line(everyone[call.rank]))
    asked = ((split.by_rank[rank].issue, rank) for rank in split.outcome["members"])
    alike = [(issue["key"], rank) for issue, rank in asked
             if issue["colour"] == call.issue["colour"]]
    return tuple(everyone[rank] for _, rank in sorted(alike) if call.issue["colour"] >= 0)


def subgroups_agree(record):
    called, first = {}, {}
    for line in record.lines["subgroup_called"]:
        called.setdefault((line["name"], line["me"]), line["time"])
    for line in sorted(record.lines["subgroup_returned"], key=lambda line: line["time"]):
        what = f"subgroup {line['name']} at {line['life']}"
        if line["error"] in ENDINGS:
            continue
        # A rank that has come back always fails, even if its former self succeeded.
        earliest = first.setdefault((line["name"], *line["asked"]), line)
        is_first_life = line["life"][1:] == (0, 1)
        if is_first_life and line["error"] != earliest["error"]:
            yield f"{what} gave {line['error']}, unlike at {earliest['life']}"
        if line["error"] == "none":
            if line["got"] != line["asked"]:
                yield f"{what} has the ranks {line['got']}"
            if any(called.get((line["name"], rank), math.inf) > line["time"]
                   for rank in line["asked"]):
                yield f"{what} succeeded before all had called"
        elif line["error"] != "deadline_missed":
            blamed = {record.scenario.home_of(line["asked"][rank])
                      for rank in line["left"] + line["came"]}
            dead, _ = excuses.declared_damage(record.scenario)
            if not blamed or not blamed <= record.scenario.exposed | dead:
                yield f"{what} gave {line['error']}, and blames the nodes {sorted(blamed)}"


def nothing_partial(record):
    for call in filter(has_buffers, record.returned()):
        if call.error == "none":
            continue
        (in_at, in_bytes), (out_at, out_bytes) = call.issue["in"], call.issue["out"]
        if call.result["input"] != call.issue["input"]:
            yield f"{call} failed with {call.error}, and changed its input"
        elif max(in_at, out_at) >= min(in_at + in_bytes, out_at + out_bytes):
            arena = model.arena_before(call, model.input_of(call))
            model.region(arena, call, "out")[:] = 0
            if zlib.crc32(arena) != call.result["arena"]:
                yield f"{call} failed with {call.error}, and did not just zero its output"


def buffers_given_back(record):
    for call in filter(has_buffers, record.returned()):
        if call.later and call.later["arena"] != call.result["arena"]:
            yield f"{call} changed a buffer after it had returned"
        if call.result["written_early"]:
            yield f"{call} works on copies, and changed its output before its outcome"


def float_sums(record):
    """Each float sum's bits, under all that the documents let them depend on."""
    for each in record.with_outcome("none"):
        issue = each.decided[0].issue
        if issue.get("element") == "rounded":
            what = hash((record.scenario.arithmetic(), each.decided[0].comm["ranks"], issue["op"],
                         each.outcome["members"], issue["count"], issue["root"]))
            for call in each.decided:
                yield (what, call.rank if issue["op"] != "allreduce" else -1), call


def same_bits(record):
    first = {}
    for key, call in float_sums(record):
        if first.setdefault(key, call).result["output"] != call.result["output"]:
            yield f"{call} has other bits than {first[key]}"
    for each in record.with_outcome("none"):
        if each.decided[0].issue["op"] == "allreduce":
            if len({call.result["output"] for call in each.decided}) > 1:
                yield f"{each} has other bits on other ranks"


def order(record):
    last = {}
    for call in record.returned():
        if call.result["numbered"] != call.issue["seq"]:
            yield f"{call} came back as number {call.result['numbered']}"
        if call.result.get("request_number", call.issue["seq"]) != call.issue["seq"]:
            yield f"{call} had a request of number {call.result['request_number']}"
        if call.result.get("overtaken"):
            yield f"{call} was still open when the next had data or an outcome"
        before = last.get(id(call.comm))
        if call.issue["seq"] != (before.issue["seq"] + 1 if before else call.comm["seq"]):
            yield f"{call} skipped or repeated a number"
        if before and before.error in ENDINGS and call.error != before.error:
            yield f"{call} gave {call.error} after {before.error}"
        last[id(call.comm)] = call


def no_silent_change(record):
    # A new incarnation's first call is later than the collective that tells of it. So each rank's
    # life is remembered from its last call, until the members are told that the rank came.
    lives = {}
    for (comm, seq), each in record.decided.items():
        now, before = each.outcome, record.decided.get((comm, seq - 1))
        changed = now["error"] == "membership_changed"
        if changed != bool(now["left"] or now["came"]):
            yield f"{each} has {now['error']}, with left {now['left']} and came {now['came']}"
        if not before:
            lives = {}
        for call in each.decided:
            if lives.get(call.rank, call.life) != call.life and call.rank not in now["came"]:
                yield f"{call} is a new incarnation, and nobody was told"
        lives = {rank: life for rank, life in lives.items() if rank not in now["came"]}
        lives.update({call.rank: call.life for call in each.decided})
        if not before:
            continue
        stayed = set(before.outcome["members"]) - set(now["left"])
        if set(now["members"]) != stayed | set(now["came"]) or stayed & set(now["came"]) or \
                not set(now["left"]) <= set(before.outcome["members"]):
            yield f"{each}: its members do not follow from those before, and who left and came"


def _kinds_of_call(collective):
    kinds = collections.defaultdict(list)
    for rank in collective.outcome["members"]:
        if call := collective.by_rank.get(rank):
            fields = ("op", "element", "count", "uneven", "root")
            fields = fields[:1] if call.issue["op"] == "barrier" else fields
            kinds[tuple(call.issue.get(field) for field in fields)].append(rank)
    return sorted(kinds.values(), key=len)


def root_gone(record):
    for each in record.with_outcome("none", "root_gone"):
        roots = {call.issue.get("root", -1) for call in each.calls} - {-1}
        agreed = each.decided[0].issue.get("root", -1)
        if each.outcome["error"] == "none" and agreed not in (-1, *each.outcome["members"]):
            yield f"{each} succeeded without its root"
        if each.outcome["error"] == "root_gone" and roots <= set(each.outcome["members"]):
            yield f"{each} says that its root is gone"


def mismatch_named(record):
    for each in record.with_outcome("none", "mismatch"):
        kinds, culprits = _kinds_of_call(each), list(each.outcome["culprits"])
        if (len(kinds) > 1) != (each.outcome["error"] == "mismatch"):
            yield f"{each} gave {each.outcome['error']} for {len(kinds)} kinds of call"
        elif len(kinds) > 1 and culprits not in [k for k in kinds if len(k) == len(kinds[0])]:
            yield f"{each} blames {culprits}, and not {kinds[0]}"


def refusal_named(record):
    for each in record.with_outcome("none", "root_gone", "mismatch", "refused"):
        flaws = {rank: call.issue["wrong"] for rank, call in sorted(each.by_rank.items())
                 if call.issue.get("wrong") and rank in each.outcome["members"]}
        if bool(flaws) != (each.outcome["error"] == "refused"):
            yield f"{each} gave {each.outcome['error']} for {len(flaws)} wrong calls"
        elif flaws and list(flaws) != list(each.outcome["culprits"]):
            yield f"{each} blames {each.outcome['culprits']}, and not {list(flaws)}"
        elif flaws and flaws[min(flaws)] not in each.outcome["reason"]:
            yield f"{each} gives the reason {each.outcome['reason']}"


def late_named(record):
    for each in record.with_outcome("deadline_missed"):
        culprits = set(each.outcome["culprits"])
        deadline = max(call.issue.get("deadline", 0) for call in each.calls)
        expiry = min(call.issue["time"] for call in each.calls) + deadline
        if not deadline or each.outcome["time"] < expiry:
            yield f"{each} missed a deadline that had not passed"
        starts = [call.result["started"] for call in each.decided if call.result.get("started")]
        last = max(call.issue["time"] for call in each.decided)
        if not culprits and starts and last > min(starts) + deadline:
            yield f"{each} had a late rank, and names nobody"
        # When all have called and it is still open, the last may be named for the second half.
        in_time = expiry - deadline / 2 if len(culprits) == 1 else expiry
        for call in each.decided:
            if call.issue["time"] > each.outcome["time"] and call.rank not in culprits:
                yield f"{call} was late, and is not among {sorted(culprits)}"
            if 0 < call.result.get("started", 0) < in_time and call.rank in culprits:
                yield f"{call} was in time, and is blamed"


def only_delays(record):
    scenario = record.scenario
    for call in record.returned():
        # With no majority left, anyone may end up isolated, but no map can leave anyone out.
        unexcused = ("evicted",) if scenario.stalls else ENDINGS
        out = [call.life[0] // scenario.ranks_per_node] if call.error in unexcused else []
        if call.error == "membership_changed":
            out = [scenario.home_of(call.comm["ranks"][rank]) for rank in call.result["left"]]
        for node in out:
            if node not in scenario.exposed:
                yield f"{call}: node {node} was left out for no reason"


def one_map(record):
    cuts = {}
    for call in record.returned():
        if cuts.setdefault(call.result["epoch"], call.result["cuts"]) != call.result["cuts"]:
            yield f"{call} knows another map {call.result['epoch']} than others"


def no_conflicts(record):
    for call in record.returned():
        if call.result["conflicts"]:
            yield f"{call}: its node has counted {call.result['conflicts']} link conflicts"


def no_reruns(record):
    for call in record.returned():
        if call.result["reruns"]:
            yield f"{call}: its node has begun {call.result['reruns']} collectives again"


def few_maps(record):
    maps = max((call.result["epoch"] for call in record.returned()), default=0)
    if maps > (record.scenario.most_maps or maps):
        yield f"it took {maps} maps, and not {record.scenario.most_maps}"


def majority_needed(record):
    struck = [event["time_ns"] for event in record.events if event["event"] in ("kill", "cut")]
    struck += [record.events[0]["time_ns"] + at * 1e9 for at, _, _ in record.scenario.signals]
    if record.scenario.stalls:
        for (comm, _), each in record.decided.items():
            if comm == "world@0" and each.decided[0].issue["time"] > struck[0] + 1e9:
                yield f"{each} had an outcome without a majority"
    earliest = struck[0] + 0.9e9 * record.scenario.isolation_seconds if struck else math.inf
    for call in record.returned():
        if call.error == "isolated" and call.result["time"] < earliest:
            yield f"{call} said `isolated` without waiting"


def admission(record):
    known = {}  # Successes before each number, where the whole history is on record.
    for (comm, seq), each in record.decided.items():
        if seq % 2**32 == 0 or (comm, seq) in known:
            known[comm, seq + 1] = known.get((comm, seq), 0) + (each.outcome["error"] == "none")
    for line in record.lines["open"] + record.lines["closed"]:
        key = line["comm"], line["seq"]
        right = 0 if line["seq"] % 2**32 == 0 else known.get(key, line["successes"])
        if line["successes"] != right:
            yield f"{line['life']} stood at {key} with {line['successes']} successes, not {right}"
    ran = set()
    for line in sorted(record.lines["joined"], key=lambda line: line["time"]):
        if line["life"][0] in ran and not line["rejoined"]:
            yield f"{line['life']} came back, and rejoined() is false"
        ran.add(line["life"][0])


def claims_hold(record):
    for line in record.lines["claim"]:
        if line["got"] != line["due"]:
            yield f"rank {line['life'][0]}: {line['what']}: got {line['got']}, not {line['due']}"


def named_an_early_death(record: Record, end: dict[str, int]) -> bool:
    """Whether a kill before a join made this process give up, and it named one that was missing."""
    names = []
    for death in (each for each in record.events if "early" in each):  # Only by_hand.py logs such.
        began = next(each["time_ns"] for each in record.events if each["event"] == "start"
                     and (each["process"], each["start"]) == (end["process"], end["start"]))
        has_waited = end["time_ns"] - began > (START_TIMEOUT - 1) * 1e9  # A start is logged a moment late.
        if death["early"] == "founder" and end["start"] == int(end["node"] == death["node"]):
            names.append(f"node {death['node']} was replaced before the run had begun")
            gone = {str(each["node"]) for each in record.events if each["event"] == "end"
                    and each["time_ns"] < end["time_ns"] and each["node"] != end["node"]}
            if has_waited:
                names.append(f"the first map still lacks [^:]*node ({'|'.join(gone)}) at")
        if has_waited and (death["node"], death["start"]) == (end["node"], end["start"]):
            names.append(rf"waited in vain for .*\b{death['process']}\b")
    return any(re.search(name, line["message"]) for name in names for line in record.lines["refused"]
               if end["code"] == 1 and line["life"] == (end["process"], end["start"], 0))


def no_hang(record):
    if record.ending != (1 if record.scenario.stalls else record.scenario.exit_code):
        yield f"the job ended with: {record.ending}"
    if record.scenario.stalls and not record.lines["logged_stranding"]:
        yield "the launcher did not say that no majority can form"
    ordered = {(line["pid"], line["code"]) for line in record.lines["abandons"] if "code" in line}
    if record.scenario.spares:
        ordered |= {(line["pid"], 1) for line in record.lines["cannot_rejoin"]}
    for event in record.events:
        if event["event"] == "end" and record.ending != "hung":
            killed = event["node"] in record.scenario.exposed and event.get("signal") == 9
            killed = killed or (record.scenario.stalls and event.get("signal") == 15)
            killed = killed or (event.get("signal") == 11
                                and event.get("rank", -1) == record.scenario.segfaults)
            killed = killed or (event.get("pid"), event.get("code")) in ordered
            killed = killed or named_an_early_death(record, event)
            if not killed and (event.get("code") or event.get("signal")):
                yield f"a process of node {event['node']} crashed: {event}"
    if record.ending == record.scenario.exit_code:
        left = {line["life"][0] for line in record.lines["left"]}
        dying = record.scenario.dies_at_end is not None
        if len(left) < record.scenario.survivors - record.scenario.ranks_per_node * dying:
            yield f"only {len(left)} ranks reached the end"


def reached_its_aim(record):
    seen = {call.error for call in record.calls}
    seen |= {event for event, lines in record.lines.items() if lines}
    seen |= {"resent" for call in record.returned() if call.result["resent"]}
    seen |= {"compressed" for call in record.returned() if call.result["compressed"]}
    seen |= {"slow" for call in record.returned() if call.result["slow"]}
    seen |= {f"{call.issue['op']}={call.result['algorithm']}" for call in record.returned()}
    basic = "claim" if record.scenario.corner else "none"
    for wanted in sorted({basic, *record.scenario.expects} - seen):
        yield f"the scenario never produced `{wanted}`"


CHECKS = (one_outcome, all_called, exact_result, splits_as_asked, subgroups_agree, nothing_partial,
          buffers_given_back, same_bits, order, no_silent_change, root_gone, mismatch_named,
          late_named, only_delays, excuses.excuses_lapse, one_map,
          no_conflicts, no_reruns, majority_needed, admission, refusal_named, few_maps,
          claims_hold, no_hang, reached_its_aim, *long_checks.CHECKS, *life_checks.CHECKS,
          *communicator_checks.CHECKS, *health_checks.CHECKS, *spare_checks.CHECKS,
          *coding_checks.CHECKS)
