"""A run's folders are copied, put back, purged, or left on machines that have no ranks."""

import contextlib
import os
import re
import shutil
from collections.abc import Callable, Iterable
from pathlib import Path

from hard_links import empty_in_place
from harness import GRIDCAST, PATIENCE, main, wait_until, within
from named_runs.named_runs_test import NamedRunTest


class FoldersTest(NamedRunTest):
    def assert_waits_for_disks(self, machine: int) -> None:
        said = self.running[machine].output
        within(PATIENCE, lambda: re.search("--lost-disks|of run sea begins", said()))
        self.assertIn("--lost-disks", said())
        self.assertNotIn("of run sea begins", said())

    def run_all(self) -> None:
        self.running = {at: self.command("run", at, "--checkpoints", "disk") for at in range(self.machines)}
        self.all += self.running.values()

    def wait_for_flushes(self) -> None:
        known = self.confirmed()
        wait_until(lambda: self.confirmed() > known + 3, "flushes")

    def stop_at_a_checkpoint(self) -> None:
        self.spawn(GRIDCAST, "stop", "--at-checkpoint", f"state-{min(self.running)}")
        wait_until(lambda: all(it.popen.poll() is not None for it in self.all), "the stop")
        self.running = {}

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
        self.put_back_beside_a_stale_disk(shutil.copy2)

    def test_of_hard_links_waits_for_the_machine_that_has_the_newest_checkpoint(self) -> None:
        if self.assertEnds(self.spawn("stat", "--format=%W", self.folder)).strip() == "0":
            self.skipTest("this file system tells no birth times")
        self.put_back_beside_a_stale_disk(os.link)

    def test_of_hard_links_in_the_emptied_folder_waits_too(self) -> None:
        if self.assertEnds(self.spawn("stat", "--format=%W", self.folder)).strip() == "0":
            self.skipTest("this file system tells no birth times")
        self.put_back_beside_a_stale_disk(os.link, keeps_folder=True)

    def put_back_beside_a_stale_disk(self, copy: Callable[[str, str], object], *, keeps_folder: bool = False) -> None:
        self.under_way(3, "--spares", "3,5")
        self.cut_power()
        backup = shutil.copytree(self.disk(0), self.folder / "backup", copy_function=copy)
        self.resume([0, 1])
        self.assert_goes_on()
        self.cut_power()
        self.assertEnds(self.spawn("rm", "-r", *(self.disk(0).iterdir() if keeps_folder else [self.disk(0)])))
        shutil.copytree(backup, self.disk(0), copy_function=copy, dirs_exist_ok=True)
        self.resume([0, 2])
        self.assert_waits_for_disks(0)
        self.resume([1])
        self.assert_goes_on()


class ASnapshot(FoldersTest):
    def lose_the_first_disk_while_another_is_stale(self) -> tuple[Path, int]:
        """Gives a snapshot from when that became stale, and its step. The newest disk stays away."""
        self.machines, self.shared, self.flags = 3, False, ("--grid", "3x2", "--spares", "3,5")
        self.command("create", 0).must_say("is recorded")
        self.resume()
        self.wait_for_flushes()
        self.stop_at_a_checkpoint()
        snapshot = shutil.copytree(self.disk(0), self.folder / "snapshot", copy_function=os.link)
        self.resume([0, 1])
        self.wait_for_flushes()
        step = self.restored_on(0)
        self.cut_power()
        empty_in_place(self.disk(0))
        return snapshot, step

    def restored_on(self, machine: int) -> int:
        news = re.compile(r"\] restored (\d+)\b.*\n")
        wait_until(lambda: news.search(self.running[machine].output()), "the restore")
        return int(news.findall(self.running[machine].output())[0])

    def test_beside_a_stale_disk_takes_the_run_back_to_its_own_checkpoint_as_the_limits_say(self) -> None:
        snapshot, step = self.lose_the_first_disk_while_another_is_stale()
        shutil.copytree(snapshot, self.disk(0), copy_function=os.link, dirs_exist_ok=True)
        self.resume([0, 2])
        self.assertEqual(self.restored_on(0), step)
        self.wait_for_flushes()

    def test_that_is_not_put_back_leaves_the_run_waiting_for_its_newest_disk(self) -> None:
        self.lose_the_first_disk_while_another_is_stale()
        self.resume([0, 2])
        self.assert_waits_for_disks(2)
        self.resume([1])
        self.assert_goes_on()


class AFolderThatCannotBeListed(FoldersTest):
    def test_is_made_up_by_the_other_disks(self) -> None:
        self.machines, self.shared, self.flags = 3, False, ("--grid", "3x2")
        self.run_all()
        self.wait_for_flushes()
        self.cut_power()
        self.disk(1).rename(self.folder / "lost")
        self.disk(1).touch()
        self.run_all()
        said = self.running[0].output
        wait_until(lambda: re.search(r"\] restored|Not a directory", said()), "the restore")
        self.assertIn("] restored", said())


class MachinesOfSpares(FoldersTest):
    """Under `gridcast run`, the last two of five machines have taken the ranks of lost ones."""

    def take_over_from(self, *lost: int) -> None:
        self.machines, self.shared, self.flags = 5, False, ("--grid", "5x2", "--spares", 4)
        self.run_all()
        self.assert_goes_on()
        for machine in lost:
            self.cut_power([machine])
            self.disk(machine).rename(self.folder / f"lost-{machine}")
            self.assert_goes_on()

    def test_that_alone_have_the_checkpoint_keep_the_job_from_beginning_afresh(self) -> None:
        self.take_over_from(0, 1)
        self.cut_power()
        self.disk(2).rename(self.folder / "lost-2")
        self.run_all()
        self.assert_goes_on()
        self.assertNotIn("] afresh", self.running[0].output())

    def test_do_not_keep_a_run_from_being_moved_by_copying_all_its_folders(self) -> None:
        self.take_over_from(0)
        self.stop_at_a_checkpoint()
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
