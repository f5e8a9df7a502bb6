"""A run's folders are copied, put back, purged, or left on machines that have no ranks."""

import contextlib
import os
import re
import shutil
from collections.abc import Iterable
from pathlib import Path

from harness import PATIENCE, main, within
from named_runs_test import NamedRunTest


class FoldersTest(NamedRunTest):
    def assert_waits_for_disks(self, machine: int) -> None:
        said = self.running[machine].output
        within(PATIENCE, lambda: re.search("--lost-disks|of run sea begins", said()))
        self.assertIn("--lost-disks", said())
        self.assertNotIn("of run sea begins", said())

    def move_by_copying(self, machines: Iterable[int]) -> None:
        for machine in machines:
            old = self.disk(machine).rename(self.folder / f"old-{machine}")
            shutil.copytree(old, self.disk(machine))


class ACopiedFolder(FoldersTest):
    def test_on_a_machine_of_spares_does_not_take_the_run_back(self) -> None:
        self.under_way(4, "--spares", 2, shared=True)
        self.cut_power()
        self.shared = False
        for machine in range(4):
            shutil.copytree(self.folder / "disk", self.disk(machine))
        self.resume()
        self.assert_goes_on()
        self.cut_power()
        unmounted = [self.disk(machine).rename(self.folder / f"unmounted-{machine}") for machine in range(3)]
        self.resume()
        self.assert_waits_for_disks(3)
        self.cut_power()
        for machine, disk in enumerate(unmounted):
            shutil.rmtree(self.disk(machine), ignore_errors=True)
            disk.rename(self.disk(machine))
        self.resume()
        self.assert_goes_on()

    def test_from_a_backup_waits_for_the_machine_that_has_the_newest_checkpoint(self) -> None:
        self.under_way(3, "--spares", "3,5")
        self.cut_power()
        backup = shutil.copytree(self.disk(0), self.folder / "backup")
        self.resume([0, 1])
        self.assert_goes_on()
        self.cut_power()
        shutil.rmtree(self.disk(0))
        shutil.copytree(backup, self.disk(0))
        self.resume([0, 2])
        self.assert_waits_for_disks(0)
        self.resume([1])
        self.assert_goes_on()


class MachinesOfSpares(FoldersTest):
    """Under `gridcast run`, the last two of five machines have taken the ranks of lost ones."""

    def run_all(self) -> None:
        self.running = {at: self.command("run", at, "--checkpoints", "disk") for at in range(5)}
        self.all += self.running.values()

    def take_over_from(self, *lost: int) -> None:
        self.machines, self.shared, self.flags = 5, False, ("--grid", "5x2", "--spares", 4)
        self.run_all()
        self.assert_goes_on()
        for machine in lost:
            self.cut_power([machine])
            self.disk(machine).rename(self.folder / f"lost-{machine}")
            self.assert_goes_on()
        self.cut_power()

    def test_that_alone_have_the_checkpoint_keep_the_job_from_beginning_afresh(self) -> None:
        self.take_over_from(0, 1)
        self.disk(2).rename(self.folder / "lost-2")
        self.run_all()
        said = self.running[0].output
        within(PATIENCE, lambda: re.search(r"\] afresh|no rank reads it", said()))
        self.assertNotIn("] afresh", said())
        self.assertIn("no rank reads it", said())

    def test_do_not_keep_a_run_from_being_moved_by_copying_all_its_folders(self) -> None:
        self.take_over_from(0)
        self.move_by_copying(at for at in range(5) if self.disk(at).exists())
        self.run_all()
        self.assert_goes_on()


class APurgeOfOldFiles(FoldersTest):
    LONG_AGO = 1_000_000

    def old_files(self) -> list[Path]:
        found = []
        for machine in range(self.machines):
            for file in [*self.disk(machine).iterdir(), *self.disk(machine).glob("disk/*")]:
                with contextlib.suppress(FileNotFoundError):
                    found += [file] * (file.stat().st_mtime == self.LONG_AGO)
        return found

    def test_finds_none_in_a_run_that_keeps_saving_even_on_a_machine_of_spares(self) -> None:
        self.under_way(4, "--spares", 2)
        for pattern in ("disk-*/*", "disk-*/disk/*"):
            for file in self.folder.glob(pattern):
                with contextlib.suppress(FileNotFoundError):
                    os.utime(file, (self.LONG_AGO, self.LONG_AGO))
        self.assertTrue(within(PATIENCE, lambda: not self.old_files()), self.old_files())

    def test_that_has_left_only_the_checkpoint_and_its_record_can_be_made_good(self) -> None:
        self.under_way(1)
        self.cut_power()
        for pattern in ("disk/*", "run-*", "attempt-*", "named-*"):
            for file in self.disk(0).glob(pattern):
                file.unlink()
        self.assertEnds(self.command("create", 0, "--from-checkpoint"))
        self.resume([0], "--lost-disks")
        self.assert_goes_on()


if __name__ == "__main__":
    main()
