"""A run goes on whenever its checkpoint is whole, whichever machines have its ranks."""

import shutil

from harness import CannotRun, known_issue, main, symptom, wait_until
from troubled_run import TroubledRun

TOO_FEW_DISKS = r"refused.*only \d of the run's \d disks"
WAITS_FOR_DISKS = r"waiting, because only \d of the run's \d disks"  # And for no machine.
PART_IS_MISSING = r"refused.*No other disk has it whole"


class DisksWithoutRanks(TroubledRun):
    def test_vote_when_one_machine_of_three_is_lost(self) -> None:
        self.plan(3, "--spares", 1)
        self.under_way()
        self.stop_saving()
        self.cut_power(1)
        self.allow("no-saves")
        self.assert_goes_on(unless=TOO_FEW_DISKS)

    def test_vote_when_two_machines_reboot_in_turn(self) -> None:
        self.plan(3, "--spares", "column", columns=3)
        self.under_way()
        self.cut_power(1)
        self.must_go_on()
        self.stop_saving()  # So no rank goes home.
        self.start(1)
        self.wait_for_members(9)
        self.cut_power(2)
        self.allow("no-saves")
        self.assert_goes_on(unless=TOO_FEW_DISKS)

    def test_vote_when_the_ranks_of_two_machines_go_home_at_once(self) -> None:
        self.plan(5, "--spares", 2)
        self.under_way()
        for at in 1, 2:
            self.cut_power(at)
            self.must_go_on()
        self.stop_saving()
        for at in 1, 2:
            self.start(at)
        self.wait_for_members(5)
        self.allow("no-saves")
        self.wait_for(lambda: all("] confirmed" in self.machines[at].output() for at in (1, 2)), unless=TOO_FEW_DISKS)

    def test_are_read_by_a_run_with_no_name(self) -> None:
        self.plan(5, "--spares", 2)
        self.under_way("run")
        for at in 1, 2:
            self.cut_power(at)
            self.must_go_on()
        self.assert_resumes(self.cut_power(), unless=TOO_FEW_DISKS, verb="run")

    def test_are_read_when_both_files_of_a_rank_are_on_them(self) -> None:
        self.plan(5, "--spares", 4, columns=2)
        self.under_way()
        self.retire(2, 4, 0)  # Every machine keeps a rank.
        self.stop_saving()
        if not any(self.keepers(rank) == {3, 4} for rank in range(6)):
            raise CannotRun("no rank has both of its files on the machines of spares")
        confirmed = self.cut_power()
        self.allow("no-saves")
        self.assert_resumes(confirmed, unless=PART_IS_MISSING)

    def test_are_read_when_the_middle_of_a_mesh_has_lost_its_disk(self) -> None:
        self.plan(4, "--wrap", "false", "--spares", 2, columns=2)
        self.under_way()
        self.retire(0)
        confirmed = self.cut_power()
        shutil.rmtree(self.disk(1))
        self.assert_resumes(confirmed, unless=TOO_FEW_DISKS)


class BothKeepersOfARankAreAway(TroubledRun):
    def resume_without_them(self, *flags: object) -> set[int]:
        self.plan(7, "--spares", 2, *flags)
        self.under_way()
        self.stop_saving()
        away = self.keepers(2)
        if away not in ({1, 2}, {2, 3}):
            raise CannotRun(f"without machines {away}, the grid is in pieces")
        self.cut_power()
        self.allow("no-saves")
        for at in set(range(self.count)) - away:
            self.start(at)
        return away

    def has_waited_a_minute(self) -> bool:
        return self.machines[0].output().count("waiting, because these machines") > 1

    def test_no_restore_is_refused_meanwhile(self) -> None:
        away = self.resume_without_them()
        self.wait_for(self.has_waited_a_minute, unless=PART_IS_MISSING)
        for at in away:
            self.start(at)
        self.assert_goes_on(unless=PART_IS_MISSING)

    def test_the_run_goes_on_when_they_return(self) -> None:
        away = self.resume_without_them("--attempts", 1)
        given_up = "was given up, because .* in a row have failed"
        self.wait_for(lambda: self.has_waited_a_minute() or "leaves its attempt" in self.output(), unless=given_up)
        for at in away:
            self.start(at)
        self.assert_goes_on(unless=given_up)


# journal/bugs/one-lost-disk-of-two-strands-a-run.md
one_of_two_is_too_few = known_issue(
    "stranded run",
    trigger="A run on two machines loses its power, and one of its disks.",
    effect="It goes on only once a person gives `--lost-disks`.",
    way_round="Use three machines or more, or a shared folder.",
)


class OneLostDisk(TroubledRun):
    def test_is_outlived_if_the_run_was_created_on_it(self) -> None:
        self.plan(3)
        self.create()
        self.steer("no-join")
        self.start_all()
        for machine in self.machines.values():
            machine.must_say("waits to join")
        self.cut_power()
        shutil.rmtree(self.disk(0))
        self.allow("no-join")
        self.assert_resumes(0, unless="because none here can read the newest `confirmed-` file")

    def lose_one_of_two(self, lost: int) -> None:
        self.plan(2)
        self.under_way()
        confirmed = self.cut_power()
        shutil.rmtree(self.disk(lost))
        self.assert_resumes(confirmed, unless=WAITS_FOR_DISKS)

    @one_of_two_is_too_few
    def test_is_outlived_by_a_run_on_two_machines(self) -> None:
        with symptom("only 1 of the run's 2 disks"):
            self.lose_one_of_two(1)

    @one_of_two_is_too_few
    def test_is_outlived_by_a_run_on_two_machines_if_it_began_there(self) -> None:
        with symptom("only 1 of the run's 2 disks"):
            self.lose_one_of_two(0)


class FoldersThatHaveMoved(TroubledRun):
    def test_count_when_they_are_merged_into_a_shared_one(self) -> None:
        self.plan(3)
        self.under_way()
        confirmed = self.cut_power()
        self.shared = True
        for at in range(3):
            shutil.copytree(self.folder / f"disk-{at}", self.disk(0), dirs_exist_ok=True)
        self.assert_resumes(confirmed, unless=WAITS_FOR_DISKS)


class AFormerSparesDisk(TroubledRun):
    def replace_it_beside_a_stale_one(self, from_backup: bool) -> None:
        self.plan(3, "--spares", 2, columns=2)
        self.under_way()
        self.cut_power()
        shutil.copytree(self.disk(2), self.folder / "backup")
        self.start_all()
        self.must_go_on()
        self.retire(0)
        self.cut_power()
        for at in 0, 2:  # Machine 1 keeps every rank's part, and a record with all three disks.
            self.start(at)
        self.must_go_on()
        confirmed = self.cut_power()
        shutil.rmtree(self.disk(2))
        if from_backup:
            shutil.copytree(self.folder / "backup", self.disk(2))
        for at in 1, 2:
            self.start(at)
        wait_until(lambda: self.last("restored") or "--lost-disks" in self.output(), "a verdict")
        if restored := self.last("restored"):
            self.assertGreaterEqual(restored, confirmed, "the run went back")

    def test_does_not_vote_if_it_is_empty(self) -> None:
        self.replace_it_beside_a_stale_one(from_backup=False)

    def test_does_not_vote_if_it_is_a_backup_with_no_record(self) -> None:
        self.replace_it_beside_a_stale_one(from_backup=True)


if __name__ == "__main__":
    main()
