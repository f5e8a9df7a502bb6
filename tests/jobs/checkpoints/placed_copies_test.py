"""A checkpoint in memory outlives any one row or column if a majority survives, at five states a rank."""

import json
import os
import re
import shutil
import signal
from pathlib import Path

from harness import GRIDCAST, CannotRun, JobTest, Process, known_issue, main, symptom, unsanitized, wait_until


class SavingJob(JobTest):
    def begin(self, *flags: object, state: int = 1) -> None:
        self.job = self.start(*flags, "--event-log", "events", "--state", "state", state=state)
        self.await_save()

    def start(self, *flags: object, state: int = 1, kept: str = "memory") -> Process:
        usual = "--checkpoints", kept, "--restarts", 1, "--log", "info"
        return self.launch(*flags, *usual, "--", self.program("restores_when_told"), state)

    def await_save(self) -> None:
        self.job.must_say("has saved")
        starts = [json.loads(line) for log in self.folder.glob("events*") for line in log.read_text().splitlines()]
        self.pids: dict[int, int] = {start["node"]: start["pid"] for start in reversed(starts)}  # The leaders.
        self.last_pids: dict[int, int] = {start["node"]: start["pid"] for start in starts}

    def hold_mending_up(self, node: int) -> None:
        """No lost copy is remade while that node lives, as if the states were long. It needs two ranks."""
        os.kill(self.last_pids[node], signal.SIGSTOP)

    def await_map(self, nodes: int, on: int) -> None:
        """The next fault may cut a node off from those that have heard of the map before it."""
        news = re.compile(rf"node {on} at \S+ map \d+ has {nodes} nodes")
        wait_until(lambda: any(news.search(it.output()) for it in self.all_spawned), f"a map of {nodes} nodes")

    def send(self, number: int, *nodes: int) -> None:
        for node in nodes:
            os.kill(self.pids[node], number)

    def die_in_turn(self, nodes: tuple[int, ...], maps: tuple[int, ...], survivor: int) -> None:
        """None is restarted before the last has died. `maps` has the size of the one after each."""
        for node, left in zip(nodes, maps, strict=True):
            self.send(signal.SIGSTOP, node)
            self.await_map(left, on=survivor)
        self.send(signal.SIGKILL, *nodes)

    def assert_succeeds(self, restore: int, rank_0_is_left_out: bool = False) -> None:
        """Restore 0 is the one with which the job began. One in which rank 0 is left out has no outcome."""

        def restores() -> list[str]:
            found = re.findall(r"restore gave (\w+)\n", self.job.output())
            return [it for it in found if it != "evicted" or not rank_0_is_left_out]

        wait_until(lambda: len(restores()) > restore, "the restore")
        self.assertEqual(restores()[restore], "none")

    def need_five_states(self, spares: str, *flags: str, grid: str = "2x4", more_copies: int = 0) -> None:
        state, all_else = 12 << 20, 48 << 20
        self.begin("--grid", grid, "--spares", spares, *flags, state=state)
        statuses = "".join(Path(f"/proc/{pid}/status").read_text() for pid in self.pids.values())
        peak = max(map(int, re.findall(r"VmHWM:\s+(\d+) kB", statuses))) << 10
        states = 5 + 2 * more_copies
        self.assertLessEqual(peak, states * state + all_else, f"that is {peak / state:.1f} times its state")


class AMeshOfFourRows(SavingJob):
    """It loses row 2, which cuts row 3 off."""

    def test_outlives_a_row_that_goes_at_once(self) -> None:
        self.begin("--grid", "4x3", "--wrap=false")
        self.send(signal.SIGSTOP, 6, 7, 8)
        self.job.must_say("majority")
        self.send(signal.SIGKILL, 6, 7, 8)
        self.assert_succeeds(restore=1)

    def test_outlives_a_row_whose_nodes_go_in_turn(self) -> None:
        self.begin("--grid", "4x3", "--wrap=false")
        self.send(signal.SIGSTOP, 6)
        self.await_map(11, on=0)
        self.send(signal.SIGSTOP, 7, 8)
        self.job.must_say("has 6 nodes")
        self.send(signal.SIGKILL, 6, 7, 8)
        self.assert_succeeds(restore=1)


class AMeshWithTwoRowsOnEachMachine(SavingJob):
    """The grid is 6x2. The middle machine has nodes 4 to 7."""

    def outlive(self, *nodes: int, survivor: int) -> None:
        flags = "--grid", "6x2", "--wrap=false"
        self.job, *_ = [self.start(*flags, *self.cluster(at, 3), "--event-log", f"events-{at}") for at in range(3)]
        self.await_save()
        self.die_in_turn(nodes, (11, 6, 5, 4), survivor)
        self.assert_succeeds(restore=1, rank_0_is_left_out=survivor != 0)

    def test_outlives_the_middle_one_from_its_top(self) -> None:
        self.outlive(4, 5, 6, 7, survivor=11)

    def test_outlives_the_middle_one_from_its_bottom(self) -> None:
        self.outlive(7, 6, 5, 4, survivor=0)


class ADamagedMesh(SavingJob):
    def test_outlives_a_column_whose_deaths_cut_off_three_others(self) -> None:
        self.begin("--grid", "2x8", "--wrap=false", "--cut", "10-11", "--spares", 4)
        self.die_in_turn((3, 11), maps=(9, 8), survivor=15)
        self.assert_succeeds(restore=1, rank_0_is_left_out=True)

    def leave_only_spares(self) -> None:
        self.begin("--grid", "3x3", "--wrap=false", "--cut", "0-1", "--spares", 3, "--ranks-per-node", 2)
        (self.folder / "no-restores").touch()
        self.hold_mending_up(3)
        self.die_in_turn((5, 4, 3), maps=(8, 5, 3), survivor=7)
        (self.folder / "no-restores").unlink()

    @known_issue("lost data",
                 trigger="Only idle spares outlive a loss whose nodes go in turn, faster than the lost copies are "
                         "remade, as on a small grid with many spares in one place.",
                 effect="The checkpoint in memory is lost.",
                 way_round="Spread the spares, or keep checkpoints on disk.")
    def test_keeps_its_checkpoint_if_only_spares_are_left(self) -> None:
        self.leave_only_spares()
        with symptom("state_lost"):
            self.assert_succeeds(restore=1, rank_0_is_left_out=True)

    def test_is_told_of_the_loss_if_only_spares_are_left(self) -> None:
        self.leave_only_spares()
        self.assertNotIn(self.job.exit_code(), (0, None))
        self.assertIn("restore gave state_lost", self.job.output())
        self.assertEqual(self.job.output().count("restore gave no_checkpoint"), 1)


class ATorusThatRetiresARow(SavingJob):
    """The grid is 7x3. Row 1 retires, and row 3 is lost, which cuts row 2 off."""

    def retire_row(self) -> None:
        (self.folder / "no-saves").touch()
        self.job.must_say("sees no-saves")
        retire = self.spawn(GRIDCAST, "retire", "3,4,5", "state")
        if retire.exit_code() != 0:
            raise CannotRun(retire.output())
        self.job.must_say("has 20 nodes")
        (self.folder / "no-saves").unlink()
        self.job.must_say("has 18 nodes")

    def lose_row(self) -> None:
        self.send(signal.SIGSTOP, 9, 10, 11)
        self.job.must_say("has 12 nodes")
        self.send(signal.SIGKILL, 9, 10, 11)

    def test_outlives_another_row_after_the_move(self) -> None:
        self.begin("--grid", "7x3", "--spares", "column")
        self.retire_row()
        self.job.must_say("restore gave none")
        self.lose_row()
        self.assert_succeeds(restore=2)

    def test_outlives_another_row_during_the_move(self) -> None:
        self.begin("--grid", "7x3", "--spares", "column")
        (self.folder / "no-restores").touch()
        self.retire_row()
        self.lose_row()
        (self.folder / "no-restores").unlink()
        self.assert_succeeds(restore=1)


# journal/bugs/states-pile-up-on-one-rank.md
copies_pile_up = known_issue(
    "memory",
    trigger="The job outlives a loss that takes over half of its ranks, as with many spares in one place.",
    effect="The other ranks keep all those copies, and need two more states for each further one.",
    way_round="Spread the spares evenly, on a mesh to both sides of its middle.",
)


class TwoRowsWithSparesInOne(SavingJob):
    def outlive_a_column(self, spares: int) -> None:
        self.begin("--grid", "2x4", "--spares", spares)
        self.send(signal.SIGSTOP, 0, 4)
        self.send(signal.SIGKILL, 0, 4)
        self.assert_succeeds(restore=1)

    def test_outlive_a_column_with_two_spares(self) -> None:
        self.outlive_a_column(2)

    def test_outlive_a_column_with_three_spares(self) -> None:
        self.outlive_a_column(3)

    def outlive_the_first_row_in_turn(self, spares: str) -> None:
        self.begin("--grid", "2x4", "--spares", spares)
        (self.folder / "no-restores").touch()
        self.send(signal.SIGSTOP, 0)
        self.await_map(7, on=4)
        self.send(signal.SIGSTOP, 1, 2, 3)
        self.await_map(4, on=4)
        self.send(signal.SIGKILL, 0, 1, 2, 3)
        (self.folder / "no-restores").unlink()
        self.assert_succeeds(restore=1)

    def test_outlive_the_first_row_in_turn_with_a_spare_in_each(self) -> None:
        self.outlive_the_first_row_in_turn("column")

    def test_outlive_the_first_row_in_turn_with_three_spares(self) -> None:
        self.outlive_the_first_row_in_turn("3")

    @unsanitized
    def test_need_five_states_a_rank_with_a_spare_in_each(self) -> None:
        self.need_five_states("column")

    @unsanitized
    @copies_pile_up
    def test_need_five_states_a_rank_with_three_spares(self) -> None:
        with symptom(r"that is \d+\.\d times its state"):
            self.need_five_states("3")

    @unsanitized
    def test_need_only_two_more_for_each_copy_that_the_second_rows_one_rank_must_keep(self) -> None:
        self.need_five_states("3", more_copies=3)


class TwoMachinesWithDisksAndSparesOnOne(SavingJob):
    """The limit of docs/checkpoints.md: unless there is time, the first machine's states outlive it only on disk."""

    def restore_after_the_first_dies_in_turn(self, keeps_parts: bool, leaves_time: bool = False) -> str:
        flags = "--grid", "2x4", "--spares", 3, "--ranks-per-node", 2, "--checkpoint-folder", "disk"
        self.job, other = [self.start(*flags, *self.cluster(at, 2), "--event-log", f"events-{at}", kept="disk")
                           for at in range(2)]
        self.await_save()
        self.job.must_say("is confirmed on disk")
        (self.folder / "no-restores").touch()
        if not leaves_time:
            self.hold_mending_up(3)
        self.send(signal.SIGSTOP, 0)
        self.await_map(7, on=4)
        if leaves_time:
            other.must_say("lost copies are remade")
        self.send(signal.SIGSTOP, 1, 2, 3)
        self.await_map(4, on=4)
        self.send(signal.SIGKILL, 0, 1, 2, 3)
        for checkpoint in [] if keeps_parts else self.folder.glob("disk/checkpoint-*"):
            shutil.rmtree(checkpoint, ignore_errors=True)
        (self.folder / "no-saves").touch()  # So no move leads to another restore.
        (self.folder / "no-restores").unlink()

        def restores() -> list[str]:
            return re.findall(r"restore gave (\w+)\n", self.job.output() + other.output())

        wait_until(lambda: len(restores()) > 1, "the restore")
        return restores()[1]

    def test_outlive_the_first_in_turn_by_the_checkpoint_on_disk(self) -> None:
        self.assertEqual(self.restore_after_the_first_dies_in_turn(keeps_parts=True), "none")

    @known_issue("lost data",
                 trigger="One machine has half of the nodes and most of the ranks, and its nodes die in turn, faster "
                         "than the lost copies are remade.",
                 effect="The checkpoint in memory is lost, and the job goes back to the one on disk.",
                 way_round="Give both halves as many spares.")
    def test_outlive_the_first_in_turn_in_memory(self) -> None:
        outcome = self.restore_after_the_first_dies_in_turn(keeps_parts=False)
        with symptom("refused"):
            self.assertEqual(outcome, "none")

    def test_outlive_it_in_memory_if_there_is_time_to_remake_the_copies(self) -> None:
        self.assertEqual(self.restore_after_the_first_dies_in_turn(keeps_parts=False, leaves_time=True), "none")

    def test_are_refused_their_restore_if_that_has_gone_too(self) -> None:
        self.assertEqual(self.restore_after_the_first_dies_in_turn(keeps_parts=False), "refused")


class MostRanksOnOneSide(SavingJob):
    @unsanitized
    @copies_pile_up
    def test_need_five_states_a_rank(self) -> None:
        with symptom(r"that is \d+\.\d times its state"):
            self.need_five_states("4", "--wrap=false", grid="1x9")


if __name__ == "__main__":
    main()
