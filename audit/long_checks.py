"""Checks the bytes of client/long_call.hpp's calls. checks.py does the rest for them too."""
import functools
import math
import zlib

import numpy as np

import model

BLANK = 0xA5A5A5A5A5A5A5A5
REDUCTIONS = ("allreduce", "reduce", "reduce_scatter")


def is_long(call):
    return "factor" in call.issue


def is_float(call):
    return call.issue["element"].startswith("f")


def successes(record):
    """Those whose every member's call is on record. `all_called` speaks of the rest."""
    return [each for each in record.with_outcome("none") if is_long(each.decided[0])
            and each.by_rank.keys() >= set(each.outcome["members"])]


@functools.lru_cache(maxsize=4)
def _pattern(words):
    pattern = np.arange(1, words + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return (pattern ^ (pattern >> np.uint64(29))) | np.uint64(1)


class _Success(model.Success):
    """In words, where the parent works in bytes."""

    def __init__(self, collective, scenario):
        self.scenario, self.issue = scenario, collective.decided[0].issue
        self.world_ranks = collective.decided[0].comm["ranks"]
        issues = {rank: collective.by_rank[rank].issue for rank in collective.outcome["members"]}
        self.sent = {rank: _pattern(issue["words"][0]) * np.uint64(issue["factor"])
                     for rank, issue in issues.items()}
        self.edges = (np.cumsum([0, *self.issue["counts"]]) * self.issue["lanes"]).tolist()

    @functools.cached_property
    def combined(self):
        return functools.reduce(np.add, self.sent.values())

    def output_of(self, call):
        output = np.full(call.issue["words"][1], BLANK, np.uint64)
        if self.issue["op"] not in ("gather", "allgather"):
            self.deliver(call.rank, output)
        elif len(output):
            if call.issue["in_place"] and self.issue["op"] == "gather":
                output[:len(self.sent[call.rank])] = self.sent[call.rank]
            for rank, sent in self.sent.items():
                output[self.block(rank)] = sent
        return output


def long_result(record):
    for each in successes(record):
        if is_float(each.decided[0]):
            total = math.fsum(1 + (each.by_rank[rank].issue["factor"] >> 12) / 2**52
                              for rank in each.outcome["members"])
            wrong = [call for call in each.decided if call.issue["words"][1] and
                     any(abs(got / total - 1) > 1e-13 for got in call.result["factors"])]
        else:
            success = _Success(each, record.scenario)
            wrong = [call for call in each.decided
                     if zlib.crc32(success.output_of(call)) != call.result["output"]]
        yield from (f"{call} is wrong" for call in wrong)


def long_buffers(record):
    for call in filter(is_long, record.returned()):
        failed, separate = call.error != "none", not call.issue["in_place"]
        if (failed or separate) and call.result["input"] != call.issue["input"]:
            yield f"{call} gave {call.error}, and changed its input"
        if failed and separate and not call.result["zeroed"]:
            yield f"{call} gave {call.error}, and did not zero its output"
        if call.later and call.later["used"]:
            yield f"{call} used a buffer or its operation after it had returned"


def combined_once(record):
    """A custom operation combines each element of all members but one. More is a rerun."""
    for each in successes(record):
        issue, members = each.decided[0].issue, each.outcome["members"]
        if issue["lanes"] > 1:
            most = (len(members) - 1) * issue["words"][0] // issue["lanes"]
            combined = sum(call.result["combined"] for call in each.decided)
            whole = len(each.decided) == len(members) == len(issue["counts"])
            if combined > most or (whole and combined < most):
                yield f"{each} combined {combined} elements, and not {most}"


def float_sums(record):
    """Each long float sum's bits, under all that may decide them within one scenario."""
    for each in successes(record):
        for call in filter(is_float, each.decided):
            place = -1 if call.issue["op"] == "allreduce" else call.rank
            what = call.issue["comm"], call.issue["seq"] % 8, call.issue["count"], place
            yield (*what, each.outcome["members"]), call


def bits_as_without_faults(record):
    calm = dict(float_sums(record.calm)) if record.calm else {}
    for key, call in float_sums(record):
        # A rank that is alone may call with another size, and still succeed.
        if record.calm and key not in calm and 1 < len(key[-1]) == len(call.comm["ranks"]):
            yield f"{call} has no twin in the run without faults"
        if calm.setdefault(key, call).result["output"] != call.result["output"]:
            yield f"{call} has other bits than {calm[key]}"


def struck(record):
    """The long successes during which a fault began, after every member had called."""
    faults = [event["time_ns"] for event in record.events
              if event["event"] not in ("start", "end", "heal", "end_of_fault")]
    return [each for each in successes(record)
            if any(max(call.issue["time"] for call in each.decided) < at < each.outcome["time"]
                   for at in faults)]


CHECKS = (long_result, long_buffers, combined_once, bits_as_without_faults)
