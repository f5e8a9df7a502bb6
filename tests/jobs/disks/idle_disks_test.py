"""Faults on the disks of machines that have only spares."""

import shutil

from harness import PATIENCE, main, unsanitized, wait_until, within
from troubled_run import TroubledRun

TOO_FEW_DISKS = r"refused.*only \d of the run's \d disks"


class AnIdleDisk(TroubledRun):
    def setUp(self) -> None:
        super().setUp()
        self.plan(3, "--spares", 1, "--may-differ", "LD_PRELOAD")

    def lose_a_machine(self) -> int:
        self.stop_saving()
        confirmed = self.cut_power(1)
        self.allow("no-saves")
        return confirmed

    def test_that_is_emptied_votes_again(self) -> None:
        self.under_way("run")
        self.disk(2).rename(self.folder / "lost")
        wait_until(lambda: list(self.disk(2).glob("confirmed-*")), "a record on the new disk")
        self.must_go_on()
        self.must_go_on()
        self.lose_a_machine()
        self.assert_goes_on(unless=TOO_FEW_DISKS)

    def test_loses_the_parts_of_ranks_that_have_gone_home(self) -> None:
        self.under_way()
        self.lose_a_machine()
        self.assert_goes_on(unless=TOO_FEW_DISKS)
        self.assertTrue(list(self.disk(2).glob("checkpoint-*")))
        self.start(1).must_say("] confirmed")
        wait_until(lambda: not list(self.disk(2).glob("checkpoint-*")), "the removal")

    def test_makes_a_majority_for_a_restore(self) -> None:
        self.under_way("run")
        confirmed = self.cut_power()
        shutil.rmtree(self.disk(0))
        self.assert_resumes(confirmed, unless=r"only \d of the run's", verb="run")

    @unsanitized
    def test_that_hangs_holds_up_no_flush(self) -> None:
        (self.folder / "tmp").mkdir(exist_ok=True)
        self.entries[2] = ["env", f"LD_PRELOAD={self.program('libsync_hangs.so')}"]
        self.under_way("run")
        self.steer("tmp/sync-hangs")
        wait_until((self.folder / "tmp/sync-has-hung").exists, "a sync to hang")
        self.assertTrue(self.goes_on(60), self.output())
        self.assert_resumes(self.cut_power(), unless="refused", verb="run")

    @unsanitized
    def test_that_hangs_lets_nothing_be_confirmed_that_needs_its_vote(self) -> None:
        (self.folder / "tmp").mkdir(exist_ok=True)
        self.entries[2] = ["env", f"LD_PRELOAD={self.program('libsync_hangs.so')}"]
        self.under_way("run")
        confirmed = self.cut_power()
        shutil.rmtree(self.disk(0))
        self.steer("tmp/sync-hangs")
        self.start_all("run")
        wait_until((self.folder / "tmp/sync-has-hung").exists, "a sync to hang")
        self.assertFalse(within(6, lambda: self.last("restored")), "one disk of three was enough")
        self.allow("tmp/sync-hangs")
        self.wait_for(lambda: self.last("confirmed") > confirmed, unless="refused")


class RanksOnTwoMachinesOfFive(TroubledRun):
    @unsanitized
    def test_confirm_nothing_while_all_idle_disks_hang(self) -> None:
        self.plan(5)
        self.flags = ["--grid", "3x3", "--spares", 3, "--placement", "0:3,1:3,2,3,4", "--may-differ", "LD_PRELOAD"]
        (self.folder / "tmp").mkdir(exist_ok=True)
        self.entries = {at: ["env", f"LD_PRELOAD={self.program('libsync_hangs.so')}"] for at in (2, 3, 4)}
        self.under_way("run")
        # Only a disk whose vote is needed gets every record.
        seen: dict[int, set[str]] = {at: set() for at in self.entries}

        def all_vote() -> bool:
            for at, records in seen.items():
                records.update(file.stem for file in self.disk(at).glob("confirmed-*"))
            return all(len(records) > 8 for records in seen.values())

        self.assertTrue(within(PATIENCE, all_vote), "the idle disks are not asked")
        self.stop_saving()
        known = self.last("unsaved")
        self.steer("tmp/sync-hangs")
        self.allow("no-saves")
        self.assertFalse(within(4, lambda: self.last("confirmed") > known), "two disks of five were enough")
        self.allow("tmp/sync-hangs")
        self.assert_goes_on(unless="refused")


if __name__ == "__main__":
    main()
