"""Shows that the checker can fail: each forgery of a clean job's records must be found, under the right promise."""
import copy

from checker import Checker, ranks


def find(job, kind, **fields):
    """The middle one of the lines of that kind whose fields are equal to, or satisfy, those given."""
    found = [line for line in job["lines"] if line["k"] == kind and all(
        key in line and (want(line[key]) if callable(want) else line[key] == want) for key, want in fields.items())]
    return found[len(found) // 2]


def everyone(job, line):
    return [other for other in job["lines"] if all(other.get(key) == line[key] for key in ("k", "comm", "seq"))]


def success(job, **fields):
    return find(job, "return", comm="world", error="none", **fields)


def rewrite(job, line, **fields):
    for other in everyone(job, line):
        other.update(fields)


def without_last(text):
    return ",".join(map(str, ranks(text)[:-1]))


def needless_eviction(job):
    last = find(job, "closed", comm="world")
    job["lines"].append(dict(last, k="return", seq=10**6, t=last["t"] + 60, error="evicted"))


def early_deadline(job):
    line = find(job, "return", error="deadline_missed")
    rewrite(job, line, t=line["t"] - 10)


def blame_everyone(job):
    line = find(job, "return", error="deadline_missed", culprits=bool)
    rewrite(job, line, culprits=line["members"])


def blame_nobody(job):
    calls = {(line["comm"], line["seq"], line["who"]): line["t"] for line in job["lines"] if line["k"] == "call"}
    heard = {(line["comm"], line["seq"]): line for line in job["lines"]
             if line["k"] == "return" and line["error"] == "deadline_missed"}
    for (comm, seq, _), t in calls.items():
        if (comm, seq) in heard and t > heard[comm, seq]["t"]:
            rewrite(job, heard[comm, seq], culprits="")


def never_called(job):
    line = success(job)
    job["lines"] = [other for other in job["lines"] if not (
        other["k"] == "call" and all(other[key] == line[key] for key in ("comm", "seq", "rank")))]


def swap_places(job):
    line = find(job, "opened", how="split", roster=lambda roster: len(ranks(roster)) > 1)
    for other in job["lines"]:
        if other["k"] == "opened" and other["comm"] == line["comm"]:
            other["roster"] = ",".join(map(str, reversed(ranks(other["roster"]))))


def needless_subgroup_failure(job):
    first = min((line for line in job["lines"] if line["k"] == "subgrouped" and line["error"] == "none"), key=lambda line: line["t"])
    for line in job["lines"]:
        if line["k"] == "subgrouped" and line["comm"] == first["comm"]:
            line.update(error="membership_changed")


FORGERIES = [
    ("A1", "a wrong byte", lambda job: success(job).update(fault="result: byte 7")),
    ("A2", "one rank fails alone", lambda job: success(job).update(error="mismatch")),
    ("A5", "a member never called", never_called),
    ("A7", "one rank's bits differ", lambda job: success(job, bits=bool).update(bits=1)),
    ("A8", "a repeated sum's bits differ", lambda job: [
        rewrite(job, line, bits=line["seq"]) for line in job["lines"] if "repeat" in line and "bits" in line and line["rank"] == 0]),
    ("A9", "an output is not zeroed", lambda job: find(job, "return", error="mismatch").update(fault="result: byte 0")),
    ("O1", "N+1 completes first", lambda job: find(job, "order", id="O1").update(held=False)),
    ("O3", "a number is skipped", lambda job: success(job).update(number=10**6)),
    ("M1", "silent shrinking", lambda job: rewrite(job, line := success(job), members=without_last(line["members"]))),
    ("M2", "a change names nobody", lambda job: rewrite(job, find(job, "return", error="membership_changed"), left="", came="")),
    ("M3", "root_gone with a root", lambda job: rewrite(job, success(job, bits=bool), error="root_gone")),
    ("M6", "a needless eviction", needless_eviction),
    ("M11", "a wrong count at admission", lambda job: find(job, "opened", how="join", seq=bool).update(successes=10**6)),
    ("M13", "rejoined() is false", lambda job: find(job, "joined", rejoined=1).update(rejoined=0)),
    ("L2", "a conflict", lambda job: [line.update(conflicts=1) for line in job["lines"] if line["k"] == "stats"]),
    ("L6", "memory grows", lambda job: [line.update(peak=1 << 31) for line in job["lines"] if line["k"] == "stats"]),
    ("H1", "the job never ends", lambda job: job["driver"].pop()),
    ("H2", "a mismatch succeeds", lambda job: rewrite(job, line := find(job, "return", error="mismatch"), error="none", by="")),
    ("H3", "a refusal blames nobody", lambda job: rewrite(job, find(job, "return", error="refused"), culprits="")),
    ("H4", "a late rank is not named", blame_nobody),
    ("H5", "a deadline fails early", early_deadline),
    ("H5", "punctual ranks are blamed", blame_everyone),
    ("C1", "a split is in the wrong order", swap_places),
    ("C3", "one member's subgroup fails", lambda job: find(job, "subgrouped", error="none").update(error="refused")),
    ("C3", "a subgroup fails for no cause", needless_subgroup_failure),
    ("M5", "a healthy link is cut", lambda job: min((line for line in job["lines"] if line["k"] == "stats"), key=lambda line: line["t"]).update(cuts="0-8")),
    ("M7", "the job stands still", lambda job: [line.update(t=line["t"] + 100) for line in everyone(job, max(
        (line for line in job["lines"] if line["k"] == "return"), key=lambda line: line["t"]))]),
    ("E7", "a crash", lambda job: job["driver"].insert(0, dict(k="exit", t=0, rank=0, pid=1, code=-11))),
]


def unnoticed(job):
    """Prints each forgery's fate, and returns how many were not found."""
    missed = 0
    for promise, title, forge in FORGERIES:
        forged = copy.deepcopy(job)
        forge(forged)
        found = {found for found, _ in Checker(**forged).check().breaches}
        print(f"{title}: {'found' if promise in found else 'NOT FOUND'} as {promise}; all breaches: {sorted(found)}")
        missed += promise not in found
    return missed
