"""Shows that every check can fail: each forgery doctors a record, and its check must object."""
import dataclasses

import checks
import coding_checks
import excuses
import health_forgeries
import long_checks
import spare_forgeries


def _success(record, op="allreduce", rounded=False):
    """One that has a successor, and in whose result every input shows."""
    elements = ("rounded",) if rounded else (None, "u64_sum", "i64_sum", "f32_sum", "u32x5")
    return next(each for each in record.with_outcome("none")
                if len(each.decided) > 2 and "brief" not in each.outcome["comm"] and
                (issue := each.decided[0].issue)["op"] == op and issue.get("count", 1) > 0 and
                issue.get("element") in elements)


def _a_result(record, **which):
    return _success(record, **which).decided[1].result


def _all_say(collective, **fields):
    for call in collective.decided:
        call.result.update(fields)


def _a_failure(record):
    """One with an output of its own."""
    return next(call for call in filter(checks.has_buffers, record.returned())
                if call.error != "none"
                and call.issue["out"][0] > sum(call.issue["in"])).result


def _a_change(record, field):
    return next(each for each in record.with_outcome("membership_changed")
                if each.outcome[field] and each.outcome["comm"] == "world@0" and
                each.outcome["seq"])


def _calls_before_it_comes_again(rank, collectives):
    for each in collectives:
        if rank in each.outcome["came"]:
            return False
        if any(call.rank == rank for call in each.decided):
            return True
    return False


def hide_a_death(record):
    """The first that the rest of the record gives away.

    An incarnation that is admitted and dies before any outcome leaves no trace of its own. If the
    news of it were hidden, the record would be that of a sound job with one restart fewer.
    """
    world = [each for (comm, _), each in record.decided.items() if comm == "world@0"]
    for at, each in enumerate(world):
        left, came = each.outcome["left"], each.outcome["came"]
        if at and any(rank not in came or (_calls_before_it_comes_again(rank, world[at - 1::-1]) and
                                           _calls_before_it_comes_again(rank, world[at + 1:]))
                      for rank in left):
            return _all_say(each, error="none", left=(), came=())
    raise LookupError("the record has no death to hide")


def _succeed_before_a_call(record):
    _success(record).decided[1].issue["time"] += 10**12


def _drop_an_input(record):
    each = _success(record)
    dropped = each.decided.pop().rank
    _all_say(each, members=tuple(rank for rank in each.outcome["members"] if rank != dropped))


def _double_a_float(record):
    _a_result(record, rounded=True)["moments"][0] += 1


def _lose_the_root(record):
    each = _success(record, "broadcast")
    _all_say(each, members=tuple(set(each.outcome["members"]) - {each.decided[0].issue["root"]}))


def _blame_the_wrong_rank(record):
    each = _success(record)
    each.decided[0].issue["count"] += 1
    _all_say(each, error="mismatch", culprits=(each.decided[1].rank,))


def _refuse(record, blamed, reason):
    each = _success(record)
    each.decided[0].issue["wrong"] = "type"
    _all_say(each, error="refused", culprits=(each.decided[blamed].rank,), reason=reason)


def _miss_a_deadline(record, blames):
    each = _success(record)
    for call in each.calls:
        call.issue["deadline"] = 1
    each.decided[0].result["started"] = 1
    _all_say(each, error="deadline_missed", culprits=(each.decided[0].rank,) if blames else ())


def _go_on_without_a_majority(record):
    record.scenario = dataclasses.replace(record.scenario, stalls=True)
    record.events.append({"event": "kill", "time_ns": 0})


def _evict_long_after_a_restart(record):
    """Its node has been struck, so `only_delays` takes it to be excused for good."""
    call = max((call for call in record.returned() if call.life[1] > 0),
               key=lambda call: call.result["time"])
    call.result["error"] = "evicted"


def _scenario(record, **fields):
    record.scenario = dataclasses.replace(record.scenario, **fields)


def _add(record, event, **fields):
    record.lines[event].append({"life": (0, 0, 1), "time": 0, "comm": "world@0", **fields})


def _open_a_subgroup(record, *errors, callers=(0, 1), got=(0, 1), left=(1,)):
    """With one rank a node, its second member is struck in the job, and its first never is."""
    for rank in callers:
        _add(record, "subgroup_called", name="forged", life=(rank, 0, 1), me=rank)
    for error in errors:
        _add(record, "subgroup_returned", name="forged", error=error, asked=(0, 1), got=got,
             left=left, came=())


FORGERIES = (
    (checks.one_outcome, lambda r: _a_result(r).update(error="root_gone")),
    (checks.one_outcome, lambda r: _a_result(r).update(members=(0, 1))),
    (checks.all_called, _succeed_before_a_call),
    (checks.exact_result, lambda r: _a_result(r).update(arena=0)),
    (checks.exact_result, _drop_an_input),
    (checks.exact_result, _double_a_float),
    (checks.splits_as_asked, lambda r: _a_result(r, op="split").update(part=(1, 0, 1))),
    (checks.subgroups_agree, lambda r: _open_a_subgroup(r, "none", "membership_changed")),
    (checks.subgroups_agree, lambda r: _open_a_subgroup(r, "none", callers=(0,))),
    (checks.subgroups_agree, lambda r: _open_a_subgroup(r, "none", got=(1, 0))),
    (checks.subgroups_agree, lambda r: _open_a_subgroup(r, "membership_changed", left=(0,))),
    (checks.nothing_partial, lambda r: _a_failure(r).update(input=-1)),
    (checks.nothing_partial, lambda r: _a_failure(r).update(arena=0)),
    (checks.buffers_given_back, lambda r: setattr(_success(r).decided[0], "later", {"arena": 0})),
    (checks.same_bits, lambda r: _a_result(r, rounded=True).update(output=0)),
    (checks.order, lambda r: _a_result(r).update(overtaken=1)),
    (checks.order, lambda r: _a_result(r).update(numbered=-1)),
    (checks.order, lambda r: _a_result(r).update(error="evicted")),
    (checks.no_silent_change, hide_a_death),
    (checks.no_silent_change, lambda r: _all_say(_a_change(r, "came"), came=(0,))),
    (checks.root_gone, _lose_the_root),
    (checks.root_gone, lambda r: _all_say(_success(r, "broadcast"), error="root_gone")),
    (checks.mismatch_named, lambda r: _success(r).decided[0].issue.update(count=-1)),
    (checks.mismatch_named, _blame_the_wrong_rank),
    (checks.late_named, lambda r: _miss_a_deadline(r, blames=False)),
    (checks.late_named, lambda r: _miss_a_deadline(r, blames=True)),
    (checks.only_delays, lambda r: _scenario(r, strikes={})),
    (excuses.excuses_lapse, _evict_long_after_a_restart),
    (checks.one_map, lambda r: _a_result(r).update(cuts=[[7, 8]] * 2)),
    (checks.no_reruns, lambda r: _a_result(r).update(reruns=1)),
    (checks.few_maps, lambda r: _scenario(r, most_maps=1)),
    (checks.no_conflicts, lambda r: _a_result(r).update(conflicts=1)),
    (checks.majority_needed, _go_on_without_a_majority),
    (checks.majority_needed, lambda r: _a_result(r).update(error="isolated")),
    (checks.admission, lambda r: _add(r, "open", seq=1, successes=7)),
    (checks.admission, lambda r: _add(r, "joined", rejoined=0)),
    (checks.refusal_named, lambda r: _success(r).decided[0].issue.update(wrong="type")),
    (checks.refusal_named, lambda r: _refuse(r, blamed=1, reason="type")),
    (checks.refusal_named, lambda r: _refuse(r, blamed=0, reason="root")),
    (checks.claims_hold, lambda r: _add(r, "claim", what="", got=1, due=2)),
    (checks.no_hang, lambda r: setattr(r, "ending", "hung")),
    (checks.no_hang, lambda r: r.events.append({"event": "end", "node": 0, "rank": 0,
                                                "signal": 11})),
    (checks.no_hang, lambda r: r.lines["left"].clear()),
    (checks.reached_its_aim, lambda r: _scenario(r, expects=("isolated",))),
    *health_forgeries.FORGERIES,
    *coding_checks.FORGERIES,
)


def _long(record, element):
    return next(each for each in long_checks.successes(record)
                if each.decided[0].issue["element"] == element and
                each.decided[0].issue["op"] == "allreduce" and each.decided[0].later)


def _change_every_twin(record):
    for _, call in long_checks.float_sums(record):
        call.result["output"] += 1


def _combine_again(record):
    _long(record, "u64x5").decided[0].result["combined"] += 1


LONG_FORGERIES = (
    (long_checks.long_result, lambda r: _long(r, "u64x5").decided[1].result.update(output=0)),
    (long_checks.long_result, lambda r: _long(r, "u64x5").decided[1].issue.update(factor=0)),
    (long_checks.long_result, lambda r: _long(r, "f64").decided[1].issue.update(factor=0)),
    (long_checks.long_buffers, lambda r: _long(r, "f64").decided[0].later.update(used=1)),
    (long_checks.long_buffers, lambda r: _all_say(_long(r, "f64"), error="evicted", input=0)),
    (long_checks.combined_once, _combine_again),
    (long_checks.bits_as_without_faults, _change_every_twin),
    (long_checks.bits_as_without_faults, lambda r: r.calm.decided.clear()),
)


def unnoticed(read_record, forgeries):
    """The checks that let a forgery pass, or have none.

    FORGERIES need a record with a death and a return, and LONG_FORGERIES a run without faults.
    """
    forged = {check for check, _ in FORGERIES + LONG_FORGERIES + spare_forgeries.FORGERIES}
    yield from (check.__name__ for check in set(checks.CHECKS) - forged)
    sound = read_record()
    before = {check: set(check(sound)) for check in checks.CHECKS}
    for check, doctor in forgeries:
        record = read_record()
        doctor(record)
        if not set(check(record)) - before[check]:
            yield check.__name__
