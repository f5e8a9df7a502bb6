"""Forged records: each excuse is given once as the promises allow it, and once as they do not."""

import json
import tempfile
import types
import unittest
from pathlib import Path
from typing import Any

import checks
import excuses
import health_checks
import ledger.checks
from job import Scenario, waits_after_an_early_death
from ledger.record import LedgerRecord
from ledger.scenarios import QUICK
from record import Record

Line = tuple[str, dict[str, Any]]  # And its file.
NEIGHBOURS = (1, 4, 6, 9)  # Of node 5 on 4x4, which succeeds at 10 s and is put out at 60 s.
LINKS = [(5, other) for other in NEIGHBOURS]
HASTY = {"heartbeat": "50ms", "suspicion-timeout": "400ms"}


def event(kind: str, at: float, **more: Any) -> Line:
    return "events", {"event": kind, "time_ns": at * 1e9, **more}


def pause(at: float, seconds: float) -> Line:
    return event("pause", at, nodes=[5], duration_ns=seconds * 1e9)


def cut(at: float, seconds: float) -> list[Line]:
    return [event("cut", at, links=LINKS), event("heal", at + seconds, links=LINKS)]


def deaths(at: float, *nodes: int) -> list[Line]:
    return [event("end", at, node=node, start=0, signal=9) for node in nodes]


def of_machine(kind: str, machine: int, seconds: float, **more: Any) -> list[Line]:
    start = event(kind, 20, machine=machine, lasts=True, **more)
    return [start, event("end_of_fault", 20 + seconds, machine=machine, of=20e9)]


def said(kind: str, at: float, process: int = 10, start: int = 0, **more: Any) -> Line:
    return f"{process}.{start}.jsonl", {"event": kind, "time": at * 1e9, "comm": "world@0", **more}


def put_out(node: int, at: float = 60) -> list[Line]:
    lines = [said("joined", 1, 2 * node), said("open", 1, 2 * node, rank=2 * node)]
    for seq, (then, error) in enumerate(((10, "none"), (20, "membership_changed"), (at, "evicted"))):
        lines.append(said("issue", 10, 2 * node, seq=seq, op="barrier"))
        lines.append(said("return", then, 2 * node, seq=seq, error=error))
    return lines


def is_excused(*lines: Line, error: str = "evicted", **fields: Any) -> bool:
    story = [said("joined", 1), said("joined", 1, 11), said("open", 1, rank=10)]
    for seq, (at, outcome) in enumerate(((10, "none"), (60, error))):
        story += said("issue", 10, seq=seq, op="barrier"), said("return", at, seq=seq, error=outcome)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "ending").write_text("0")
        for file in "events", "stops", "kills", "output":
            (folder / file).touch()
        for file, line in *story, *lines:
            with open(folder / file, "a") as out:
                print(json.dumps(line), file=out)
        record = Record(folder, Scenario("forged", 4, 4, 2, machines=4, **fields))
    return not [*excuses.excuses_lapse(record), *health_checks.short_faults_evict_nobody(record)]


class AnEviction(unittest.TestCase):
    def test_needs_a_pause_of_about_the_jobs_own_timeout(self) -> None:
        self.assertTrue(is_excused(pause(20, 2.5)))
        self.assertFalse(is_excused(pause(20, 2)))
        self.assertTrue(is_excused(pause(20, 6), settings={"suspicion-timeout": "6s"}))
        self.assertFalse(is_excused(pause(20, 4.5), settings={"suspicion-timeout": "6s"}))
        self.assertTrue(is_excused(pause(20, 0.4), settings=HASTY))
        self.assertFalse(is_excused(pause(20, 0.2), settings=HASTY))

    def test_is_excused_by_no_silence_if_silent_nodes_are_waited_for(self) -> None:
        self.assertFalse(is_excused(pause(20, 4), *cut(30, 9), settings={"evict-silent": "false"}))

    def test_is_not_excused_by_short_pauses_with_a_break_between(self) -> None:
        self.assertTrue(is_excused(pause(20, 1.9), pause(21.9, 1.9)))
        self.assertFalse(is_excused(pause(20, 1.9), pause(22.3, 1.9)))

    def test_is_excused_by_a_stop_of_the_leader_only(self) -> None:
        self.assertTrue(is_excused(("stops", {"process": 10, "from": 20e9, "until": 25e9})))
        self.assertFalse(is_excused(("stops", {"process": 11, "from": 20e9, "until": 25e9})))

    def test_is_excused_by_no_link_that_still_works(self) -> None:
        self.assertTrue(is_excused(*cut(20, 1), settings=HASTY))
        for kind in "slow", "slow_port", "corrupt", "lose", "flap":
            self.assertFalse(is_excused(event(kind, 20, links=LINKS), settings=HASTY), kind)

    def test_is_excused_only_by_a_long_silence_of_its_own_machine(self) -> None:
        self.assertTrue(is_excused(*of_machine("freeze", 1, 9)))
        self.assertFalse(is_excused(*of_machine("freeze", 1, 1)))
        self.assertFalse(is_excused(*of_machine("freeze", 3, 9)))
        self.assertFalse(is_excused(*of_machine("stop_launcher", 1, 9)))
        self.assertFalse(is_excused(event("bring_back", 20, machine=1)))
        self.assertFalse(is_excused(event("power_off", 59.5, machine=3)))

    def test_is_excused_by_lost_paths_only_if_there_is_no_way_round(self) -> None:
        def lose(sender: int, percent: int) -> list[Line]:
            return of_machine("lose_on_path", 1, 9, sender=sender, percent=percent)

        self.assertTrue(is_excused(*lose(0, 100), *lose(2, 100)))
        self.assertFalse(is_excused(*lose(0, 100), *lose(2, 10)))

    def test_is_not_excused_by_later_deaths_of_its_neighbours(self) -> None:
        self.assertTrue(is_excused(*deaths(50, *NEIGHBOURS)))
        self.assertFalse(is_excused(*deaths(80, *NEIGHBOURS)))

    def test_is_excused_only_by_evictions_that_have_a_cause(self) -> None:
        others = [*NEIGHBOURS, 0, 2, 3, 7]
        evictions = [line for node in others for line in put_out(node)]
        self.assertFalse(is_excused(*evictions))
        in_turn = [event("pause", 11 + 4 * at, nodes=[x], duration_ns=3e9) for at, x in enumerate(others)]
        self.assertTrue(is_excused(*evictions, *in_turn))

    def test_is_not_excused_by_a_pause_of_the_other_half(self) -> None:
        self.assertTrue(is_excused(event("pause", 20, nodes=NEIGHBOURS, duration_ns=4e9)))
        self.assertFalse(is_excused(event("pause", 20, nodes=[*range(8, 16)], duration_ns=4e9)))

    def test_is_held_against_the_majority_of_the_last_map(self) -> None:
        self.assertTrue(is_excused(*deaths(20, *range(8, 16))))
        self.assertFalse(is_excused(*deaths(2, *range(9, 16)), *deaths(20, 8)))

    def test_is_excused_only_if_that_incarnation_has_abandoned_a_call(self) -> None:
        self.assertTrue(is_excused(said("abandons", 59, 11)))
        self.assertFalse(is_excused(said("joined", 58, 11, 1), said("abandons", 59, 11, 1)))

    def test_is_not_excused_by_a_kill_that_follows_it(self) -> None:
        self.assertTrue(is_excused(event("kill", 59.9, nodes=[5]), *deaths(60.5, 5)))
        self.assertTrue(is_excused(("kills", {"process": 11, "time": 59.9e9}), *deaths(60.5, 5)))
        self.assertFalse(is_excused(event("kill", 60.4, nodes=[5]), *deaths(60.5, 5)))


class AnIsolation(unittest.TestCase):
    def test_needs_a_whole_timeout_without_a_majority_while_the_node_runs(self) -> None:
        self.assertTrue(is_excused(*cut(29, 31), error="isolated"))
        self.assertFalse(is_excused(*cut(12, 4), *cut(50, 10), error="isolated"))
        self.assertFalse(is_excused(pause(20, 35), error="isolated"))

    def test_is_not_excused_by_what_evicts_a_node_at_once(self) -> None:
        for cause in said("abandons", 59, 11), *deaths(59, 5), event("power_off", 59.5, machine=1):
            self.assertTrue(is_excused(cause), cause)
            self.assertFalse(is_excused(cause, error="isolated"), cause)


def start_of(process: int, start: int = 0) -> dict[str, Any]:
    """With two ranks a node."""
    return {"event": "start", "time_ns": 0, "process": process, "node": process // 2, "start": start}


def early_death(process: int, of: str) -> dict[str, Any]:
    return start_of(process) | {"event": "end", "signal": 9, "early": of}


class TheTimeToStart(unittest.TestCase):
    def is_granted(self, *events: dict[str, Any], joined: tuple[int, ...] = ()) -> bool:
        with tempfile.TemporaryDirectory() as name:
            for process in joined:
                Path(name, f"{process}.0.jsonl").write_text('{"event":"joined"}\n')
            return waits_after_an_early_death([*map(start_of, range(4)), *events], Path(name))

    def test_is_granted_only_while_a_dead_ranks_own_node_waits_for_it(self) -> None:
        death = early_death(1, "rank")
        self.assertFalse(self.is_granted())
        self.assertTrue(self.is_granted(death, joined=(2, 3)))
        self.assertFalse(self.is_granted(death, early_death(0, "rank")))
        self.assertFalse(self.is_granted(death, joined=(0,)))
        self.assertFalse(self.is_granted(death, start_of(0, 1), start_of(1, 1), joined=(2, 3)))

    def test_is_granted_for_a_dead_founder_only_until_the_run_has_begun(self) -> None:
        deaths = early_death(0, "founder"), early_death(1, "founder")
        self.assertTrue(self.is_granted(*deaths))
        self.assertFalse(self.is_granted(*deaths, joined=(2,)))


class GivingUp(unittest.TestCase):
    def is_excused(self, death: dict[str, Any], seconds: float, message: str) -> bool:
        """Process 0 exits with 1."""
        end: dict[str, Any] = start_of(0) | {"event": "end", "time_ns": seconds * 1e9, "code": 1}
        record: Any = types.SimpleNamespace(events=[start_of(0), death, end],
                                            lines={"refused": [{"life": (0, 0, 0), "message": message}]})
        return checks.named_an_early_death(record, end)

    def test_on_a_missing_process_needs_its_name_and_the_whole_timeout(self) -> None:
        for death, message in ((early_death(1, "rank"), "node 0 waited in vain for rank 1"),
                               (early_death(2, "founder"), "the first map still lacks node 1 at (0,1)")):
            self.assertTrue(self.is_excused(death, 120, message))
            self.assertFalse(self.is_excused(death, 100, message))
            self.assertFalse(self.is_excused(death, 120, message.replace(" 1", " 3")))

    def test_is_never_excused_under_a_launcher(self) -> None:
        end: dict[str, Any] = {"event": "end", "time_ns": 0, "node": 0, "start": 0, "code": 1}
        record: Any = types.SimpleNamespace(events=[end | {"event": "start"}, end], lines={"refused": []})
        self.assertFalse(checks.named_an_early_death(record, end))

    def test_at_once_needs_a_founder_that_was_replaced(self) -> None:
        message = "node 1 was replaced before the run had begun"
        self.assertTrue(self.is_excused(early_death(2, "founder"), 1, message))
        self.assertFalse(self.is_excused(early_death(2, "rank"), 1, message))


class ARefusal(unittest.TestCase):
    def is_excused(self, call: str, at: int, reason: str) -> bool:
        story = {"event": "bad_disk", "time": 10, "machines": [1]}, {"event": "good_disk", "time": 30}
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            (folder / "story").write_text("".join(json.dumps(line) + "\n" for line in story))
            (folder / "lives").mkdir()
            (folder / "lives/0.a.b").write_text(f"reason {reason}\n{call} {at} 0 0 11 7\n")
            return not list(ledger.checks.one_outcome(LedgerRecord(folder, QUICK)))

    def test_must_be_of_a_save_or_flush_and_name_the_disk_that_is_bad(self) -> None:
        reason = "cannot write /run/disk1: Input/output error"
        self.assertTrue(self.is_excused("saved", 20, reason))
        self.assertTrue(self.is_excused("flushed", 20, reason))
        self.assertFalse(self.is_excused("restored", 20, reason))
        self.assertFalse(self.is_excused("saved", 40, reason))
        self.assertFalse(self.is_excused("saved", 20, reason.replace("disk1", "disk2")))
        self.assertFalse(self.is_excused("saved", 20, "the state has two parts of one name"))


if __name__ == "__main__":
    unittest.main()
