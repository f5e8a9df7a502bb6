"""Holds one job's records to the promises, by the ids of PROMISES.md. It knows nothing of the library.

    python3 checker.py FOLDER
"""
import functools
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from scenario import Scenario

FINAL = ("evicted", "isolated")
CUTS = ("cut", "long_cut", "partition", "even_split", "scatter", "stall")
HARMLESS_SECONDS = 2.0
QUIET_SECONDS = 20  # The longest time without any outcome, unless a single fault lasts.
LIBRARY_BYTES = 48 << 20  # What a rank may hold besides the program's buffers and the copies that it asks for.


@functools.lru_cache(maxsize=4096)
def ranks(text):
    """Reads "0-3,7"."""
    runs = [[int(end) for end in run.split("-")] for run in text.split(",") if run]
    return tuple(rank for run in runs for rank in range(run[0], run[-1] + 1))


def read_lines(path):
    """A killed process's last line may be cut short."""
    text = path.read_text(errors="replace") if path.exists() else ""
    return [json.loads(line) for line in text[:text.rfind("\n") + 1].splitlines()]


def load(folder):
    """Everything that was recorded. Each of a rank's lines gets its `rank` and `who`, which names the incarnation."""
    lines = []
    for path in sorted((folder / "records").iterdir()):
        rank, pid = map(int, path.name.split(".")[:2])
        for line in read_lines(path):
            line["rank"], line["who"] = rank, (rank, pid, line["life"])
            lines.append(line)
    return dict(scenario=Scenario(**json.loads((folder / "scenario.json").read_text())), lines=lines,
                driver=read_lines(folder / "driver.jsonl"), launcher=read_lines(folder / "launcher.jsonl"),
                output=(folder / "output").read_text(errors="replace"))


class Checker:
    def __init__(self, scenario, lines, driver, launcher, output):
        self.s, self.driver, self.launcher, self.output = scenario, driver, launcher, output
        self.grid = scenario.grid()
        self.breaches, self.counts, self.bits = [], Counter(), {}
        self.of = defaultdict(list)
        self.calls, self.returns = defaultdict(dict), defaultdict(dict)  # [comm, seq][who]
        for line in lines:
            self.of[line["k"]].append(line)
            if line["k"] in ("call", "return"):
                (self.calls if line["k"] == "call" else self.returns)[line["comm"], line["seq"]][line["who"]] = line
        self.issued = {(line["comm"], line["seq"], line["who"]): line["t"] for line in self.of["issued"]}
        self.rosters = {line["comm"]: ranks(line["roster"]) for line in self.of["opened"]}
        self.leavers = {line["rank"] for line in self.of["gave_up"]}
        self.outcomes = {}  # [comm, seq], as the first rank to hear it was told.
        self.read_faults()

    def require(self, promise, holds, text):
        """`text` is a function, since nearly none is ever needed."""
        self.counts[promise] += 1
        if not holds:
            self.breaches.append((promise, text()))

    def check(self):
        for step in (self.own_findings, self.outcomes_agree, self.members_follow, self.errors_fit_calls,
                     self.numbers_follow, self.splits, self.subgroups, self.departures, self.progress, self.processes, self.counters):
            step()
        return self

    def node(self, rank):
        return rank // self.s.per_node

    # What was done to the job.

    def read_faults(self):
        mended = {line["id"]: line["t"] for line in self.driver if line["k"] == "mended"}
        self.faults = [dict(line, end=mended.get(line["id"], line["t"] + line["for"]))
                       for line in self.driver if line["k"] == "fault"]
        self.exits = [line for line in self.driver if line["k"] == "exit"]
        for event in self.launcher:
            kind, t = event["event"], event["time_ns"] / 1e9
            if kind == "end":
                self.exits.append(dict(t=t, rank=event["rank"], pid=event["pid"], code=-event["signal"] if event.get("signal") else event["code"]))
            elif kind == "heal":
                for fault in self.faults:
                    if fault["end"] == float("inf") and fault["links"] == event["links"]:
                        fault["end"] = t
            elif kind != "start":
                end = t + event.get("duration_ns", 0) / 1e9 if kind in ("stall", "reset") else float("inf")
                self.faults.append(dict(kind=kind, t=t, end=end, links=event["links"]))
        self.counts.update("fault " + fault["kind"] for fault in self.faults)
        self.counts.update("restart " + line["disk"] for line in self.driver if line["k"] == "restart")
        self.silences = [(self.node(line["rank"]), line["since"], line["t"]) for line in self.of["gap"]
                         if line["rank"] % self.s.per_node == 0]
        self.silences += [(self.node(rank), fault["t"], fault["end"]) for fault in self.faults if "pause" in fault["kind"]
                          for rank in fault["ranks"] if rank % self.s.per_node == 0]
        # When a node was ended on purpose.
        self.killings = [(self.node(rank), fault["t"]) for fault in self.faults if fault["kind"].startswith("kill") for rank in fault["ranks"]]
        self.killings += [(self.node(line["rank"]), line["t"]) for line in self.of["ending"] + self.of["gave_up"]]
        for armed in (line for line in self.driver if line["k"] == "armed"):
            self.killings += [(armed["node"], end["t"]) for end in self.exits if self.node(end["rank"]) == armed["node"]
                              and end["t"] > armed["t"] and end["code"] == -9][:1]

    def troubled(self, begin, end):
        return any(f["t"] < end and f["end"] + 1 > begin for f in self.faults) or \
            any(gap["since"] < end and gap["t"] > begin for gap in self.of["gap"])

    # The ranks' own judgement of their buffers.

    def own_findings(self):
        for line in self.of["breach"]:
            self.require(line["id"], False, lambda: f"rank {line['rank']}: {line['text']}")
        for line in self.of["order"]:
            later = self.returns.get((line["comm"], line["later"]), {}).get(line["who"], {})
            self.require(line["id"], line["held"],
                         lambda: f"rank {line['rank']} saw {line['comm']} #{line['later']} ({later.get('error')}) while #{line['seq']} was still open")
        self.counts["exceptions beside open calls"] += len(self.of["threw"])
        self.counts.update("ending by " + line["how"] + " 0" * (line.get("code") == 0) for line in self.of["ending"])
        for line in self.of["forked"]:
            self.require("E5", line["status"] == 0, lambda: f"a child of rank {line['rank']} ended with status {line['status']}")
        for line in self.of["return"]:
            fault = line.get("fault", "")
            promise = "A10" if fault == "guard" else "A1" if line["error"] == "none" else "A9"
            self.require(promise, not fault, lambda: f"{self.describe(line)}: {fault}")
            if line["error"] not in FINAL:
                self.require("O3", line["number"] == line["seq"], lambda: f"{self.describe(line)} has number {line['number']}")

    def describe(self, line):
        call = self.calls[line["comm"], line["seq"]].get(line["who"], {})
        details = "".join(f" {key}={line[key]}" for key in ("members", "left", "came", "culprits", "reason") if line.get(key))
        return f"{line['comm']} #{line['seq']} ({call.get('args')}) on rank {line['rank']} at {line['t']:.3f}: {line['error']}{details}"

    # One outcome, and the same bits.

    def outcomes_agree(self):
        for (comm, seq), returns in self.returns.items():
            heard = sorted((line for line in returns.values() if line["error"] not in FINAL), key=lambda line: line["t"])
            if not heard:
                continue
            first = self.outcomes[comm, seq] = heard[0]
            self.counts["outcome " + first["error"]] += 1
            keys = ("error", "members", "left", "came", "culprits", "reason")
            odd = [line for line in heard if any(line.get(key) != first.get(key) for key in keys)]
            self.require("A2", not odd, lambda: f"{self.describe(first)}, but {self.describe(odd[0])}")
            self.require("A5", len({line["rank"] for line in heard}) == len(heard),
                         lambda: f"two incarnations of one rank have an outcome of {comm} #{seq}")
            if first["error"] != "none" or odd:
                continue
            self.counts["by " + (first.get("by") or "none")] += 1
            members = {self.rosters[comm][member] for member in ranks(first["members"])}
            callers = {who[0] for who in self.calls[comm, seq]}
            self.require("A5", {line["rank"] for line in heard} <= members <= callers,
                         lambda: f"{self.describe(first)}: the members are not those who called")
            args = next(iter(self.calls[comm, seq].values()), {}).get("args", "")
            self.counts["A15 halos on thin tori"] += args.startswith("halo") and self.s.wrap and min(self.s.shape) <= 2
            self.counts["A16 reductions of large elements"] += " op" in args and "x1 " not in args
            if "bits" in first:
                self.require("A7", len({line.get("bits") for line in heard}) == 1, lambda: f"{self.describe(first)}: bits differ between ranks")
            for line in heard[:1] if "bits" in first else heard:
                if "repeat" in line:
                    key = f"roster {self.rosters[comm]} members {line['members']} sum {line['repeat']} " + \
                          ("" if "bits" in line else f"at {line['rank']}")
                    self.same_bits(key, line.get("bits", line.get("part")), self.describe(line) + f" by {line['by']}")

    def same_bits(self, key, bits, text):
        if key in self.bits:
            self.require("A8", self.bits[key][0] == bits, lambda: f"{text} has other bits than {self.bits[key][1]}")
        self.bits.setdefault(key, (bits, text))

    # Members.

    def members_follow(self):
        for (comm, seq), outcome in self.outcomes.items():
            before = self.outcomes.get((comm, seq - 1))
            changed = outcome["error"] == "membership_changed"
            left, came = (set(ranks(outcome.get(key, ""))) for key in ("left", "came"))
            self.require("M2", changed == bool(left or came), lambda: f"{self.describe(outcome)}: nobody left or came")
            if not before:
                continue
            old, new = set(ranks(before["members"])), set(ranks(outcome["members"]))
            self.require("M2" if changed else "M1", new == old - left | came and left <= old and not came & (old - left),
                         lambda: f"{self.describe(outcome)}, after {self.describe(before)}")
            earlier = {who[0]: who for who, line in self.returns[comm, seq - 1].items() if line["error"] not in FINAL}
            for who, line in self.returns[comm, seq].items():
                if line["error"] not in FINAL and earlier.get(who[0], who) != who:
                    self.require("M2", False, lambda: f"{self.describe(line)}: a new incarnation took part unannounced")
        rejoined = {line["who"] for line in self.of["joined"] if line["rejoined"]}
        for line in self.of["opened"]:
            first = self.outcomes.get((line["comm"], line["seq"] - 1))  # The call that its coming failed.
            if first and line["who"] in rejoined and line["how"] in ("join", "reopen"):
                self.require("M11", line["me"] in ranks(first.get("came", "")) and first["members"] == line["members"],
                             lambda: f"rank {line['rank']} came back among {line['members']}, after {self.describe(first)}")
        first_success = min((o["t"] for o in self.outcomes.values()), default=float("inf"))
        started = {line["who"][:2]: line["t"] for line in self.of["started"]}
        for line in self.of["joined"]:
            if line["life"] > 0 or started[line["who"][:2]] > first_success:
                self.require("M13", line["rejoined"], lambda: f"rank {line['rank']} came into a running job, but rejoined() is false")

    # Each error has its cause, and each cause its error.

    def errors_fit_calls(self):
        for (comm, seq), outcome in self.outcomes.items():
            error, roster = outcome["error"], self.rosters[comm]
            if error == "membership_changed":
                continue
            members = ranks(outcome["members"])
            by_rank = {line["rank"]: line for line in sorted(self.calls[comm, seq].values(), key=lambda line: line["t"])}
            calls = {member: by_rank[roster[member]] for member in members if roster[member] in by_rank}
            culprits = set(ranks(outcome.get("culprits", "")))
            text = lambda why: lambda: f"{self.describe(outcome)}: {why}"
            if error == "deadline_missed":
                self.deadline(comm, seq, outcome, calls, culprits)
                continue
            if error == "mismatch" and {roster[member] for member in members} & self.leavers or len(calls) < len(members):
                continue  # A rank left instead, or ended before its call was recorded.
            wrong = {member for member, call in calls.items() if "wrong" in call}
            kinds = Counter(call["args"] for call in calls.values())
            rootless = any("root" in call and call["root"] not in members for call in calls.values())
            if error == "root_gone" or (rootless and not wrong and len(kinds) == 1):
                self.require("M3", rootless and error == "root_gone", text("root_gone if and only if the root is absent"))
            elif wrong or error == "refused":
                left_instead = {roster[member] for member in members} & self.leavers
                self.require("H3", error == "refused" and (left_instead or culprits == wrong and calls[min(wrong)]["wrong"] in outcome["reason"]),
                             text(f"the wrong calls were those of {sorted(wrong)}"))
            elif len(kinds) > 1 or error == "mismatch":
                commonest = max((calls[member]["args"] for member in members), key=kinds.get)
                differ = {member for member in members if calls[member]["args"] != commonest}
                self.require("H2", error == "mismatch" and differ and culprits == differ, text(f"those who differed were {sorted(differ)}: {dict(kinds)}"))
            elif "deadline" in calls[members[0]]:
                self.deadline_kept(comm, seq, outcome, calls)

    def deadline(self, comm, seq, outcome, calls, culprits):
        deadline = max(call.get("deadline", 0) for call in calls.values())
        began = min(call["t"] for call in calls.values())
        self.require("H5", deadline and outcome["t"] >= began + deadline,
                     lambda: f"{self.describe(outcome)}: only {outcome['t'] - began:.3f} s after the first call, with a deadline of {deadline}")
        issued = {member: self.issued.get((comm, seq, call["who"]), float("inf")) for member, call in calls.items()}
        tail = f"deadline {deadline} s, reported after {outcome['t'] - began:.3f} s"
        for member in culprits & set(calls):
            self.require("H5", issued[member] > began + deadline / 2,
                         lambda: f"{self.describe(outcome)}: blames {member}, which called {issued[member] - began:.3f} s after the first; {tail}")
        for member in ranks(outcome["members"]):
            late = calls[member]["t"] if member in calls else float("inf")
            if late > outcome["t"]:
                self.require("H4", member in culprits, lambda: f"{self.describe(outcome)}: {member} had not called even then; {tail}")
            elif late > min(issued.values()) + deadline:
                self.require("H4", culprits, lambda: f"{self.describe(outcome)}: names nobody, though {member} called "
                                                     f"{late - min(issued.values()):.3f} s after the first; {tail}")
                self.counts["late ranks that a later one hid"] += bool(culprits) and member not in culprits

    def deadline_kept(self, comm, seq, outcome, calls):
        began = min(self.issued.get((comm, seq, call["who"]), float("inf")) for call in calls.values())
        last = max(call["t"] for call in calls.values())
        late = last - began - next(iter(calls.values()))["deadline"]
        if late > 0 and not self.troubled(began, last):
            self.require("H4", late < 2, lambda: f"{self.describe(outcome)}: a rank called {late:.3f} s after the deadline")

    # Numbers.

    def numbers_follow(self):
        # A subgroup spends its own first number on being made.
        origins = {line["comm"]: (line["seq"], line["successes"]) for line in self.of["opened"] if line["how"] == "subgroup"}

        @functools.cache
        def successes_before(comm):
            seq, total = origins.get(comm, (0, 0))
            table = {seq: total}
            while (comm, seq) in self.outcomes:
                total += self.outcomes[comm, seq]["error"] == "none"
                seq += 1
                table[seq] = total
            return table

        for line in self.of["opened"] + self.of["closed"]:
            comm, seq = line["comm"], line["seq"]
            if line.get("how") in ("split", "subgroup"):
                self.require("O3", seq == origins.get(comm, (0, 0))[0] <= 1, lambda: f"{comm} starts at {seq} on rank {line['rank']}")
            want = successes_before(comm).get(seq)
            if want is not None:
                self.require("M11" if line.get("how") in ("reopen", "join") and seq else "O3", line["successes"] == want,
                             lambda: f"rank {line['rank']} {line['k']} {comm} at #{seq} with {line['successes']} successes, not {want}")
            last = self.returns.get((comm, seq - 1), {}).get(line["who"])
            if line["k"] == "closed" and last:
                self.require("C4", line["members"] == last["members"], lambda: f"members() is {line['members']} after {self.describe(last)}")
        out = {}
        for line in self.of["return"]:
            if line["error"] in FINAL:
                out.setdefault(line["who"], line)
        for line in self.of["return"]:
            first = out.get(line["who"])
            call = self.calls[line["comm"], line["seq"]].get(line["who"])
            if first and call and call["t"] > first["t"]:
                self.require("M9", line["error"] == first["error"], lambda: f"{self.describe(line)}, called after {self.describe(first)}")
        self.out = out

    def splits(self):
        for line in self.of["opened"]:
            comm, roster = line["comm"], ranks(line["roster"])
            self.require("C4", roster == self.rosters[comm] and roster[line["me"]] == line["rank"],
                         lambda: f"rank {line['rank']} is place {line['me']} of {comm} = {roster}; others have {self.rosters[comm]}")
        for comm, roster in self.rosters.items():
            parent, _, step = comm.rpartition("/")
            if not step.startswith("s"):
                continue
            seq, colour = map(int, step[1:].split(":"))
            outcome = self.outcomes.get((parent, seq))
            if not outcome:
                continue
            calls = {line["rank"]: line for line in self.calls[parent, seq].values()}
            kind, places = next(iter(calls.values()))["kind"], self.rosters[parent]
            present = [places[member] for member in ranks(outcome["members"])]
            if kind < 2:
                want = [rank for rank in places if divmod(self.node(rank), self.grid.columns)[kind] == colour]
            elif kind == 2:
                want = list(places)
            elif all(rank in calls for rank in present):
                want = sorted((rank for rank in present if calls[rank]["colour"] == colour), key=lambda rank: calls[rank]["key"])
            else:
                continue
            self.require("C1", outcome["error"] == "none" and list(roster) == want, lambda: f"{comm} is {roster}, not {want}, after {self.describe(outcome)}")

    def subgroups(self):
        calls, answers = defaultdict(list), defaultdict(list)
        for line in self.of["subgroup"]:
            calls[line["comm"]].append(line)
        for line in self.of["subgrouped"]:
            if line["error"] not in FINAL:
                answers[line["comm"]].append(line)
        for line in self.of["subgrouped_again"]:
            self.require("C3", line["error"] in ("refused" if line["first"] == "none" else line["first"], *FINAL),
                         lambda: f"subgroup {line['comm']} gave rank {line['rank']} {line['first']}, and then {line['error']}")
        absences, returned = self.absences(), {line["who"] for line in self.of["joined"] if line["rejoined"]}
        born = {line["who"]: line["t"] for line in self.of["joined"]}
        for comm, lines in answers.items():
            first, asked = min(lines, key=lambda line: line["t"]), ranks(calls[comm][0]["roster"])
            text = lambda why: lambda: f"subgroup {comm} of {asked} {why}: " + "; ".join(sorted({
                line["message"] + " (came back)" * (line["who"] in returned) for line in lines}))
            # A rank that died in the call, or before it, makes it again in its next life.
            present = [line for line in lines if born.get(line["who"], 0) < first["t"]]
            self.require("C3", len({tuple(line[key] for key in ("error", "left", "came", "culprits")) for line in present}) == 1
                         and all(line["error"] in (first["error"], "membership_changed") for line in lines), text("has two outcomes"))
            before = [call for call in calls[comm] if call["t"] < first["t"]]
            if first["error"] == "none":
                self.counts["subgroups opened with a rank that came back"] += any(line["who"] in returned for line in lines)
                self.require("C3", self.rosters.get(comm, asked) == asked and {call["rank"] for call in before} == set(asked), text("opened without all"))
            elif first["error"] == "deadline_missed":
                began, deadline = min(call["t"] for call in before), before[0]["deadline"]
                late = {place for place, rank in enumerate(asked) if rank not in {call["rank"] for call in before}}
                self.require("H8", deadline and first["t"] >= began + deadline and late <= set(ranks(first["culprits"])), text("misjudged its deadline"))
            elif first["error"] == "mismatch":
                self.require("H8", self.leavers & set(asked), text("had no leaver"))
            else:
                self.require("C3", first["error"] == "membership_changed" and self.had_cause(comm, asked, before, absences, first["t"]), text("failed for no cause"))

    def had_cause(self, comm, asked, calls, absences, now):
        """Whether a member was absent, or had left or come since some caller's last outcome on the parent."""
        heard, nodes = min(call["heard"] for call in calls), set(map(self.node, asked))
        parent, _, step = comm.rpartition("/")
        seq = int(step[1:].split(":")[0])
        nearby = [self.outcomes[parent, n] for n in range(seq - 10, seq + 10) if (parent, n) in self.outcomes]
        changed = {self.rosters[parent][member] for outcome in nearby if outcome["t"] > heard
                   for key in ("left", "came") for member in ranks(outcome.get(key, ""))}
        # An evicted node hears of it only later.
        hidden = lambda: any(self.longest_out_of_reach(node, now, absences) > 0.3 for node in nodes & {self.node(who[0]) for who in self.out})
        return heard < 0 or nodes & set(self.s.dead) or changed & set(asked) or \
            any(node in nodes and until > heard - 1 and since < now for node, since, until in absences) or hidden()

    # Nobody is left out without a reason.

    def absences(self):
        """(node, from, to) for each time that a node was dead, or out of the map."""
        joins = defaultdict(list)
        for line in self.of["joined"]:
            joins[self.node(line["rank"])].append(line["t"])
        starts = self.killings + [(self.node(who[0]), line["t"]) for who, line in self.out.items()]
        return [(node, t - 0.05, min([later for later in joins[node] if later > t], default=float("inf"))) for node, t in starts]

    def longest_out_of_reach(self, node, before, absences):
        """The longest recent time for which faults kept a node from the majority. Breaks of under 0.5 s do not count."""
        cuts = [fault for fault in self.faults if fault["kind"] in CUTS]
        away = self.silences + [absence for absence in absences if absence[0] != node]
        times = sorted({t for _, *ends in away for t in ends} | {t for f in cuts for t in (f["t"], f["end"])} | {before})
        times = [t for t in times if t <= before]
        longest, since, last = 0, None, 0
        for t, until in zip(times, times[1:]):
            if until < before - 20:
                continue
            absent = self.s.dead + [n for n, begin, end in away if begin <= t < end]
            links = self.s.cut + [link for f in cuts if f["t"] <= t < f["end"] for link in f["links"]]
            main = self.grid.largest_part(absent, links)
            present = len(self.grid.nodes) - len(self.s.dead)
            if node not in main or 2 * len(main) <= present:
                since = t if since is None or t > last + 0.5 else since
                last, longest = until, max(longest, until - since)
                dead = self.s.dead + [n for n, begin, end in absences if n != node and begin <= t < end]
                if node not in self.grid.largest_part(dead, self.s.cut):
                    return float("inf")
        return longest

    def departures(self):
        if self.s.family == "storm":
            self.counts["evictions in storms"] += len(self.out)
            return
        absences = self.absences()
        joined = {line["who"]: line["t"] for line in self.of["joined"]}
        started = {line["who"][:2]: line["t"] for line in self.of["started"]}
        nodes_out = {}
        for who, line in sorted(self.out.items(), key=lambda item: item[1]["t"]):
            nodes_out.setdefault((self.node(who[0]), who[2], round(joined[who])), line)
        for (node, _, _), line in nodes_out.items():
            rank, pid, life = line["who"]
            asked = self.out[rank, pid, life - 1]["t"] if (rank, pid, life - 1) in self.out else started[rank, pid]
            # A rank that was stopped inside rejoin() hears of the admission later than the node's others.
            admitted = min(t for who, t in joined.items() if self.node(who[0]) == node and who[2] == life and t >= asked)
            if any(n == node and max(asked, admitted - 0.1) < t < line["t"] + 0.5 for n, t in self.killings):
                self.counts["departures by a killing"] += 1
                continue
            if line["error"] == "isolated" and any(end["code"] == 0 and end["t"] < line["t"] for end in self.exits):
                last = sorted({f["kind"] for f in self.faults if f.get("phase") == "leave"})
                self.require("E1", False, lambda: f"node {node} never heard that the job had ended, and was isolated; the last faults: {last}")
                continue
            longest = self.longest_out_of_reach(node, line["t"], absences)
            near = sorted({f["kind"] for f in self.faults if f["t"] < line["t"] and f["end"] > line["t"] - 8})
            self.require(*(("M17", longest == float("inf")) if self.s.family == "patient" else ("M6", longest > HARMLESS_SECONDS)),
                         lambda: f"node {node} was {line['error']} at {line['t']:.3f}, though out of reach for only {longest:.2f} s; faults then: {near}")
            if line["error"] == "isolated":
                timeout = float(self.s.settings.get("isolation-timeout", "600s")[:-1])
                self.require("M10", line["t"] - joined[line["who"]] > timeout, lambda: f"{self.describe(line)}: before the timeout")
        gone = {node for node, _, _ in absences} | {node for node, since, until in self.silences if until - since > HARMLESS_SECONDS}
        for (comm, _), outcome in self.outcomes.items():
            for member in ranks(outcome.get("left", "")):
                rank = self.rosters[comm][member]
                self.require("M6", self.node(rank) in gone or self.longest_out_of_reach(self.node(rank), outcome["t"], absences) > HARMLESS_SECONDS,
                             lambda: f"{self.describe(outcome)}: nothing happened to rank {rank}")

    def progress(self):
        """Outcomes keep coming: soon after each fault has ended, and also while faults recur."""
        times = sorted(outcome["t"] for outcome in self.outcomes.values())
        slowed = [(line["t"], line["t"] + 5) for line in self.faults if line["kind"] == "slow_combine"]
        busy = sorted([(f["t"], f["end"]) for f in self.faults] + slowed + [(gap["since"], gap["t"]) for gap in self.of["gap"]]
                      + [(line["t"], line["t"]) for line in self.driver if line["k"] == "restart"])
        limit = QUIET_SECONDS * (4 if len(self.grid.nodes) > 64 else 1)
        for begin, end in zip(times, times[1:]):
            if self.s.family == "recurring":
                self.require("M20", end - begin < limit, lambda: f"no outcome from {begin:.3f} for {end - begin:.1f} s")
            elif end - begin > 1:
                calm, since = 0, begin
                for t, until in [span for span in busy if span[0] < end] + [(end, end)]:
                    calm, since = max(calm, t - since), max(since, until)
                self.require("M7", calm < limit, lambda: f"no outcome from {begin:.3f} for {end - begin:.1f} s, of which {calm:.1f} had no fault")

    def processes(self):
        stuck = [line for line in self.driver if line["k"] == "stuck"]
        finished = [line for line in self.driver if line["k"] == "finished"]
        self.require("H1", finished, lambda: (f"waited for {stuck[0]['what']}: {stuck[0]['why']}. " if stuck else "the driver did not finish. ") + self.open_calls())
        for line in finished:
            self.require("J3", not line["left_behind"], lambda: f"left behind: {line['left_behind']}")
        until = stuck[0]["t"] if stuck else float("inf")
        started = {line["who"][:2]: line["t"] for line in self.of["started"]}
        asked = {line["who"][:2]: line["code"] for line in self.of["ending"] if "code" in line}
        for end in self.exits:
            process = end["rank"], end["pid"]
            born = started.get(process, 0)
            killed = any(node == self.node(end["rank"]) and born - 1 < t < end["t"] + 0.5 for node, t in self.killings)
            if end["t"] < until and not (stuck and stuck[0]["why"] == "the job ended" and end["code"] == -15):
                self.require("E7", end["code"] in (0, asked.get(process)) or (killed and end["code"] == -9),
                             lambda: f"rank {end['rank']} (process {end['pid']}) ended with {end['code']} at {end['t']:.3f} " +
                             "".join(line["text"] for line in self.of["join_failed"] if line["who"][:2] == process))
        late = any(fault.get("phase") == "leave" for fault in self.faults) or self.of["gave_up"]
        for line in self.driver:
            if line["k"] == "launcher_exit" and not stuck and not late:
                self.require("J2", line["code"] == 0, lambda: f"every rank finished, but the launcher exited with {line['code']}")
        if not self.faults and not self.of["gap"] and "algorithms" not in self.s.settings and not (self.s.dead or self.s.cut):
            self.require("T5", not self.output, lambda: f"a healthy job logged: {self.output[:200]}")

    def open_calls(self):
        ended = {(end["rank"], end["pid"]) for end in self.exits if all(end["t"] < line["t"] for line in self.driver if line["k"] == "stuck")}
        waiting = defaultdict(list)
        for (comm, seq), calls in sorted(self.calls.items()):
            for who in calls:
                if who not in self.returns[comm, seq] and who[:2] not in ended and who not in self.out:
                    waiting[f"{comm} #{seq}"].append(who[0])
        answered = {(line["comm"], line["who"]) for line in self.of["subgrouped"]}
        for line in self.of["subgroup"]:
            if (line["comm"], line["who"]) not in answered and line["who"][:2] not in ended:
                waiting["subgroup " + line["comm"]].append(line["rank"])
        return "Open: " + "; ".join(f"{call} on {len(who)}" for call, who in list(waiting.items())[:12])

    def counters(self):
        for line in {line["who"][:2]: line for line in self.of["stats"]}.values():
            who = f"rank {line['rank']}, in map {line['epoch']},"
            if self.s.settings["emulate"] == "true":
                self.require("L2" if line["epoch"] > 1 else "L1", line["conflicts"] == 0, lambda: f"{who} counted {line['conflicts']} conflicts")
            self.require("M5", line["reruns"] == 0, lambda: f"{who} counted {line['reruns']} reruns")
            copies = line["own"] * self.s.program.get("copies", 1)
            self.require("L6" if copies else "L5", self.s.sanitized or line["peak"] < line["own"] + copies + LIBRARY_BYTES,
                         lambda: f"{who} held {line['peak'] >> 20} MiB, of which the program had {line['own'] >> 20}")
        self.healthy_links_stay()
        self.counts["maps"] += max((line["epoch"] for line in self.of["stats"]), default=0)
        self.counts["communicators"] += len(self.rosters)

    def healthy_links_stay(self):
        if self.s.family in ("storm", "starved"):
            return
        seen = {}
        for line in self.of["stats"]:
            for link in line["cuts"].split():
                link = frozenset(map(int, link.split("-")))
                seen[link] = min(seen.get(link, line["t"]), line["t"])
        away = self.silences + self.absences()
        for link, t in seen.items():
            struck = self.s.cut + [other for f in self.faults if f["t"] < t for other in f.get("links", [])]
            self.require("M5", link in map(frozenset, struck) or link & {*self.s.dead, *(node for node, since, _ in away if since < t)},
                         lambda: f"the link {sorted(link)} was cut by {t:.3f}, though nothing had struck it or its ends")


if __name__ == "__main__":
    checker = Checker(**load(Path(sys.argv[1]))).check()
    for breach in checker.breaches:
        print("%s: %s" % breach)
    print(dict(sorted(checker.counts.items())))
    sys.exit(bool(checker.breaches))
