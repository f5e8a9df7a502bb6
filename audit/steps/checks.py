"""One function for each promise."""

import collections
from collections.abc import Callable, Hashable, Iterable, Iterator
from signal import SIGKILL, SIGTERM

from .evictions import evictions_have_a_cause
from .jobs import Line, StepRecord, where
from .model import Model

Breaches = Iterator[str]
ENDINGS = ("evicted", "isolated", "moved")
SPOILED = {1: "refused", 2: "mismatch", 3: "refused"}  # By client/stepper.cpp's Spoiling.
OUTCOMES = ("call", "vote", "batch", "split", "probe", "saved", "unsaved", "restore", "flushed",
            "finished")
NO_STATE = ("no_checkpoint", "state_lost")


def _groups(lines: Iterable[Line], key: Callable[[Line], Hashable]) -> Iterable[list[Line]]:
    groups = collections.defaultdict(list)
    for line in lines:
        groups[key(line)].append(line)
    return groups.values()


def _good(lines: Iterable[Line]) -> list[Line]:
    return [line for line in lines if line["error"] == "none"]


def _collectives(record: StepRecord) -> Iterable[list[Line]]:
    """All ranks' final outcomes of each."""
    scenario = record.scenario

    def key(line: Line) -> Hashable:
        if line["event"] in ("saved", "restore"):
            return line["attempt"], line["event"], line["seq" if "next" in line else "save"]
        row = line["comm"] != "world" and scenario.home_of(line["me"]) // scenario.columns
        return line["attempt"], line["comm"], row, line["seq"]

    final = (x for x in record.of(*OUTCOMES) if x["event"] != "call" or x["batch"] < 0)
    return _groups((line for line in final if line["error"] not in ENDINGS), key)


def one_outcome(record: StepRecord) -> Breaches:
    """And all ranks that share a success are at the same step, with one holder each."""
    for first, *rest in _collectives(record):
        keys = ["error"]
        if first["error"] != "restore_needed":  # Ranks may make different calls that fail so.
            keys += ["event", "members", "left", "came", "culprits", "reason"]
        if first["error"] == "none":
            keys += ["index"] + ["step"] * (first["event"] != "saved")
        for line in rest:
            if differ := [key for key in keys if line.get(key) != first.get(key)]:
                yield f"{where(line)} differs from {where(first)} in {differ}"
        if first["error"] == "none" and len({x["me"] for x in (first, *rest)}) <= len(rest):
            yield f"{where(first)} succeeded on two holders of one rank"


def exact_result(record: StepRecord) -> Breaches:
    """Provisional ones too, even in a batch that then fails."""
    model = Model(record.scenario)
    for line in _good(record.lines["call"]):
        asked = record.scenario.script[line["index"]]
        if asked.op == "float":
            sound = abs(line["total"] - model.total(asked.number, line["members"])) < 1e-4
        else:
            sound = line["output"] == model.output(asked.number, line["me"], line["members"])
        if not sound or line["me"] not in line["members"]:
            yield f"{where(line)} gave a wrong result for {asked}"


def same_bits(record: StepRecord) -> Breaches:
    """In a batch or not, wherever ranks run, and in each attempt. So are the states, step by step."""
    script = record.scenario.script
    sums = (x for x in _good(record.lines["call"]) if script[x["index"]].op == "float")
    for first, *rest in _groups(sums, lambda line: (line["index"], line["members"])):
        for line in [line for line in rest if line["output"] != first["output"]][:1]:
            yield f"{where(line)} has other bits than {where(first)}: {script[line['index']]}"
    for first, *rest in _groups(record.lines["saving"], lambda line: (line["me"], line["step"])):
        if any(line["field"] != first["field"] for line in rest):
            yield f"rank {first['me']} has had two states at step {first['step']}"


def nothing_partial(record: StepRecord) -> Breaches:
    for line in record.lines["call"]:
        if not line["intact"] or (line["error"] != "none" and not line["zeroed"]):
            yield f"{where(line)} gave {line['error']}, and spoiled its input or left some output"
    for line in record.lines["batch"]:
        if not line["kept"]:
            yield f"{where(line)} changed a buffer that it had returned"
    for line in record.lines["restore"]:
        if line["error"] != "none" and not line["untouched"]:
            yield f"{where(line)} gave {line['error']}, and wrote into the state"


def batch_is_one_collective(record: StepRecord) -> Breaches:
    for lines in record.lives.values():
        failures: dict[str, str] = {}  # Only one communicator's requests complete in order.
        for line in lines:
            inside = line["event"] == "call" and line["batch"] >= 0
            if line["event"] == "call" and line["error"] == "none":
                if line["provisional"] != inside:
                    yield f"{where(line)} is wrongly marked as provisional or final"
            if (inside or line["event"] == "batch") and line["error"] not in ENDINGS:
                if line["seq"] != line["batch"] and line["error"] != "restore_needed":
                    yield f"{where(line)} has another number than its batch, {line['batch']}"
                for comm, failure in failures.items():
                    if failure != line["error"] and (not inside or comm == line["comm"]):
                        yield f"{where(line)} gave {line['error']} after {failure} in the same batch"
                if not inside:
                    failures = {}
                elif line["error"] != "none":
                    failures[line["comm"]] = line["error"]


def spoiled_batches_fail(record: StepRecord) -> Breaches:
    """They name the rank that spoiled them, and no other batch fails so."""
    for line in record.lines["batch"]:
        due = SPOILED.get(line["spoiling"])
        if line["error"] == "none" and due and line["deviant"] in line["members"]:
            yield f"{where(line)} succeeded, though rank {line['deviant']} spoiled it"
        if line["error"] in SPOILED.values():
            named = line["culprits"] == (line["deviant"],) or len(line["members"]) < 3
            if line["error"] != due or not named:
                yield f"{where(line)}: {line['error']} of {line['culprits']}, {line['reason']}"
    yield from (f"{where(line)} succeeded" for line in _good(record.lines["save_in_batch"]))


def only_due_errors(record: StepRecord) -> Breaches:
    scenario = record.scenario
    due = {"none", "evicted", "isolated"}
    due |= {"restore_needed"} if scenario.state_words else {"membership_changed", "root_gone"}
    for line in record.of(*OUTCOMES):
        more = {"restore": NO_STATE, "saved": ("moved", "stopped") * (line.get("kind") == "save")}
        also = SPOILED.values() if line.get("batch", -1) >= 0 else more.get(line["event"], ())
        if line["error"] not in due and line["error"] not in also:
            yield f"{where(line)} gave {line['error']} {line['reason']}"


def always_whole(record: StepRecord) -> Breaches:
    scenario = record.scenario
    for line in _good(record.of(*OUTCOMES)) if scenario.spares or scenario.state_words else ():
        whole = len(scenario.homes) * scenario.ranks_per_node
        if line["comm"] == "world" and len(line["members"]) != whole:
            yield f"{where(line)} ran without some ranks"


def nobody_runs_ahead(record: StepRecord) -> Breaches:
    """Once a rank is new, or a blocking call has said `restore_needed`, nothing succeeds for it."""
    for lines in record.lives.values() if record.scenario.state_words else ():
        must_restore = False
        for line in lines:
            event, error = line["event"], line.get("error")
            if event == "restore" or line.get("kind") == "start_over":
                must_restore = error != "none"
            elif event in OUTCOMES and error == "none" and must_restore:
                if line.get("kind") != "start_save":  # That was begun earlier.
                    yield f"{where(line)} succeeded, though a restore was needed"
            elif event == "joined":
                must_restore = line["rejoined"]
            elif event in ("vote", "batch", "saved") and error == "restore_needed":
                must_restore = True
    for lines in _collectives(record) if record.scenario.state_words else ():
        if lines[0]["event"] == "probe" and lines[0]["error"] != "restore_needed":
            yield f"{where(lines[0])} gave a newcomer {lines[0]['error']}"


def restored_as_saved(record: StepRecord) -> Breaches:
    saved = collections.defaultdict(set)
    for line in record.lines["saving"]:
        saved[line["me"], line["save"]].add((line["step"], line["nonce"], line["field"]))
    restores = _good(record.lines["restore"])
    for line in restores:
        if (line["step"], line["nonce"], line["field"]) not in saved[line["me"], line["save"]]:
            yield f"{where(line)} gave a state that this rank never saved"
    for first, *rest in _groups(restores, lambda line: (line["attempt"], line["seq"])):
        if any(line["save"] != first["save"] for line in rest):
            yield f"{where(first)} gave ranks different checkpoints"


def _could_lose_memory(record: StepRecord, restore: list[Line], since: int) -> bool:
    """Whether the holders that were lost since that time lie in no one row, column or machine."""
    scenario, here = record.scenario, {line["life"] for line in restore}
    until, lost = restore[0]["time"], set()
    per_machine = scenario.rows * scenario.columns // scenario.machines
    moved = {(x["node"], x["life"][2]) for x in record.lines["saved"] if x["error"] == "moved"}
    # A holder may die between the commit of a restore and its own line about it.
    holders = {x["me"]: x["life"] for x in record.lines["joined"] if x["time"] < since}.values()
    for life, lines in record.lives.items():
        node = lines[0]["node"]
        if life[0] == restore[0]["attempt"] and life not in here and lines[0]["time"] < until:
            if (lines[-1]["time"] >= since or life in holders) and (node, life[2]) not in moved:
                lost.add((*divmod(node, scenario.columns), node // per_machine))
    axes = range(2 + (scenario.machines > 1))
    return min(len({place[axis] for place in lost}) for axis in axes) > 1


def nothing_confirmed_is_lost(record: StepRecord) -> Breaches:
    """A restore gives the newest confirmed checkpoint, and never one whose save has failed."""
    saves = record.lines["saved"]
    moving = {line["save"] for line in saves if line["error"] == "moved"}
    confirmed = [line for line in saves if line["error"] == "none" or line["save"] in moving]
    on_disk = _good(record.lines["flushed"]) * (record.scenario.settings.get("checkpoints") == "disk")
    on_disk += [line for line in saves if line["error"] == "stopped"]
    for attempt, ending in enumerate(record.endings):
        if ending == 75:
            on_disk += [line for line in record.lines["saving"] if line["attempt"] == attempt][-1:]
    ended = (x for x in record.lines["restore"] if x["error"] in ("none", *NO_STATE))
    restores = list(_groups(ended, lambda line: (line["attempt"], line["seq"])))
    begun = {line["save"]: line["time"] for line in reversed(record.lines["saving"])}
    for restore in restores:
        first = restore[0]
        now, attempt = (first["attempt"], first["seq"]), first["attempt"]
        got = first["save"] if first["error"] == "none" else (-1, 0)
        if got < max((x["save"] for x in on_disk if x["save"] < now), default=got):
            yield f"{where(first)} gave {first['error']}, {got}, and went back past the disk"
        # What memory held: by a save, or by a restore. The later of them made all its copies.
        held = [(x["save"], x["save"], begun[x["save"]]) for x in confirmed if x["save"] < now]
        held += [
            ((each[0]["attempt"], each[0]["seq"]), each[0]["save"], each[0]["time"])
            for each in restores
            if each[0]["time"] < first["time"]
        ]
        _, newest, since = max((each for each in held if each[0][0] == attempt), default=(0, got, 0))
        lost_before = any(
            each[0]["error"] != "none" and since <= each[0]["time"] < first["time"]
            for each in restores
        )
        if got < newest and not lost_before and not _could_lose_memory(record, restore, since):
            yield f"{where(first)} gave {first['error']}, {got}, though {newest} was confirmed"
        failed = [x for x in saves if x["save"] == got and x["error"] not in ("none", "stopped", *ENDINGS)]
        if any(not line["left"] for line in failed) and got not in moving:
            yield f"{where(first)} gave {got}, whose save had failed"
        if any(line["save"] == got for line in record.lines["unsaved"]):
            yield f"{where(first)} gave {got}, which begin_timestep() said that it had not saved"


def a_loss_is_no_first_start(record: StepRecord) -> Breaches:
    """After a confirmed save, a restore that finds no state says `state_lost`."""
    saves = _good(record.lines["saved"])
    for line in (line for line in record.lines["restore"] if line["error"] == "no_checkpoint"):
        if any(save["attempt"] == line["attempt"] and save["seq"] < line["seq"] for save in saves):
            yield f"{where(line)} gave no_checkpoint after a save"


def nothing_follows_the_end(record: StepRecord) -> Breaches:
    """Once finish() has succeeded or a save has given `stopped`, no rank restores."""
    ends = _good(record.lines["finished"]) + [x for x in record.lines["saved"] if x["error"] == "stopped"]
    for line in (line for line in record.lines["restore"] if line["error"] not in ENDINGS):
        if any(end["attempt"] == line["attempt"] and end["seq"] < line["seq"] for end in ends):
            yield f"{where(line)} came after the job's end"


def never_begins_afresh(record: StepRecord) -> Breaches:
    """A save needs every rank. So whoever joins after one comes into the running job."""
    first_save = {line["attempt"]: line["time"] for line in reversed(_good(record.lines["saved"]))}
    for line in record.lines["joined"]:
        if not line["rejoined"] and line["time"] > first_save.get(line["attempt"], 2**63):
            yield f"{where(line)} began the job again"
            return


def numbers_go_forward(record: StepRecord) -> Breaches:
    for line in record.lines["restore"]:
        if line["error"] not in ENDINGS and line["next"] <= line["seq"]:
            yield f"after {where(line)}, next_sequence() is {line['next']}"


def retired_nodes_stay_out(record: StepRecord) -> Breaches:
    asked = [event for event in record.events if event["event"] == "command"]
    for event in (each for each in asked if each["verb"] == "retire" and each["code"] == 0):
        again = (x["time_ns"] for x in record.events if x["event"] == "start" and x["node"] == event["node"])
        back = min((time for time in again if time > event["time_ns"]), default=2**63)
        repairs = (x for x in asked if x["verb"] == "restart" and x["node"] == event["node"])
        if back < min((x["since"] for x in repairs if x["since"] > event["since"]), default=2**63):
            yield f"node {event['node']} had retired, and was started again unasked"
        for line in _good(record.lines["call"]):
            if line["node"] == event["node"] and event["time_ns"] < line["time"] < back:
                yield f"{where(line)} succeeded on a node that had retired"


def ranks_go_home(record: StepRecord) -> Breaches:
    """If every node is up through the last saves of a job."""
    for lines in record.lives.values() if record.endings[-1] == 0 else ():
        last = [line for line in lines if line["event"] == "saved"][-5:]
        if last and lines[-1]["event"] == "ended" and lines[-1]["error"] == "none":
            if last[-1]["moves"] and not any(line["dead"] for line in last):
                yield f"{where(last[-1])}: all nodes are up, and {last[-1]['moves']} stay away"
                return


def no_conflicts(record: StepRecord) -> Breaches:
    for line in [line for line in record.of("batch", "saved") if line["conflicts"]][:1]:
        yield f"{where(line)}: its node has counted {line['conflicts']} link conflicts"


def no_hang(record: StepRecord) -> Breaches:
    scenario = record.scenario
    due = [-SIGKILL if number == SIGKILL else 75 for (_, _, number), _ in scenario.earlier] + [0]
    if record.endings != due:
        yield f"the jobs ended with {record.endings}"
        return
    held = {line["pid"] for line in record.lines["joined"]}
    told = {line["pid"] for line in record.of("ended", "refused")}
    for event in (event for event in record.events if event["event"] == "end"):
        failed = event.get("code") not in (None, 0, 75) and event["pid"] not in told
        idle = event.get("signal") == SIGTERM and event["pid"] not in held  # Ended with the job.
        if failed or (event.get("signal") not in (None, 0, SIGKILL) and not idle):
            yield f"a process crashed: {event}"
    finished = {line["me"] for line in _good(record.lines["ended"])}
    # A death after the commit of finish() changes nothing.
    killed = {event["pid"] for event in record.events if event.get("signal") == SIGKILL}
    finished |= {line["me"] for line in record.lines["finishing"] if finished and line["pid"] in killed}
    if len(finished) < len(scenario.homes) * scenario.ranks_per_node:
        yield f"only {len(finished)} ranks reached the end"


def reached_its_aim(record: StepRecord) -> Breaches:
    seen = {line["error"] for line in record.of(*OUTCOMES)}
    for wanted in sorted({"none", *record.scenario.expects} - seen):
        yield f"the scenario never produced `{wanted}`"


CHECKS = (
    one_outcome,
    exact_result,
    same_bits,
    nothing_partial,
    batch_is_one_collective,
    spoiled_batches_fail,
    only_due_errors,
    evictions_have_a_cause,
    always_whole,
    nobody_runs_ahead,
    restored_as_saved,
    nothing_confirmed_is_lost,
    a_loss_is_no_first_start,
    nothing_follows_the_end,
    never_begins_afresh,
    numbers_go_forward,
    retired_nodes_stay_out,
    ranks_go_home,
    no_conflicts,
    no_hang,
    reached_its_aim,
)
