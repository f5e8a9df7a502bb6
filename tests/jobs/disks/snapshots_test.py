"""A disk of a run on two machines is rolled back. Hard links stand in for its snapshot."""

import os
import shutil
import signal
from pathlib import Path

from hard_links import empty_in_place
from harness import main
from troubled_run import TroubledRun


class ASnapshotOfTheFirstOfTwoDisks(TroubledRun):
    def put_back_and_unmount_the_other(self, snapshot: Path) -> Path:
        for at in self.machines:  # So none writes in a folder that is half put back.
            self.signal_machine(at, signal.SIGSTOP)
        empty_in_place(self.disk(0))
        shutil.copytree(snapshot, self.disk(0), copy_function=os.link, dirs_exist_ok=True)
        unmounted = self.disk(1).rename(self.folder / "unmounted")
        for at in self.machines:
            self.signal_machine(at, signal.SIGCONT)
        return unmounted

    def put_it_back_while_the_other_is_unmounted(self, verb: str, has_power: bool = False) -> None:
        self.plan(2)
        self.under_way(verb)
        self.cut_power()
        snapshot = shutil.copytree(self.disk(0), self.folder / "snapshot", copy_function=os.link)
        self.start_all(verb)
        self.must_go_on()
        self.stop_saving()
        confirmed = self.last("confirmed") if has_power else self.cut_power()
        unmounted = self.put_back_and_unmount_the_other(snapshot)

        restores = self.output().count("] restored")
        if has_power:
            self.steer("abort", 3)
        else:
            self.start_all(verb)
        self.wait_for(lambda: "only 1 of" in self.output() or self.output().count("] restored") > restores,
                      unless="was given up")
        self.assertEqual(self.output().count("] restored"), restores, "the run went back")
        self.cut_power()
        shutil.rmtree(self.disk(1), ignore_errors=True)
        unmounted.rename(self.disk(1))
        self.allow("no-saves")
        self.assert_resumes(confirmed, unless=r"\] .*refused.*", verb=verb)

    def test_does_not_take_a_named_run_back(self) -> None:
        self.put_it_back_while_the_other_is_unmounted("resume")

    def test_does_not_take_a_run_with_no_name_back(self) -> None:
        self.put_it_back_while_the_other_is_unmounted("run")

    def test_does_not_take_a_run_back_whose_launchers_live_on(self) -> None:
        self.put_it_back_while_the_other_is_unmounted("resume", has_power=True)

    # journal/bugs/a-fresh-snapshot-passes-a-launchers-look.md
    def test_does_not_take_a_run_back_if_it_is_newer_than_the_launchers_last_look(self) -> None:
        self.plan(2)
        self.under_way()
        self.stop_saving()
        os.kill(self.machines[0].pid, signal.SIGSTOP)  # So it takes no look, however long its rank needs to save.
        snapshot = shutil.copytree(self.disk(0), self.folder / "snapshot", copy_function=os.link)
        self.must_go_on()
        self.stop_saving()
        confirmed = self.last("confirmed")
        self.put_back_and_unmount_the_other(snapshot)
        restores = self.machines[1].output().count("] restored")
        self.steer("abort", 3)
        self.wait_for(lambda: "only 1 of" in self.output() or self.machines[1].output().count("] restored") > restores,
                      unless="(?!)")
        if "only 1 of" not in self.output():
            self.assertGreaterEqual(self.last("restored"), confirmed, "the run went back")


class TheSecondOfTwoHosts(TroubledRun):
    def test_is_replaced_by_a_standby_while_the_first_lives(self) -> None:
        self.plan(2, standbys=1)
        self.under_way()
        self.stop_saving()
        self.cut_power(1)
        self.allow("no-saves")
        self.assert_goes_on(unless="because only 1 of the run's 2 disks")


if __name__ == "__main__":
    main()
