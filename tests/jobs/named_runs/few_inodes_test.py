"""A temporary folder that is short of inodes only delays a named run."""

import re
import shutil
import signal
from pathlib import Path

from harness import CannotRun, main, within
from network.sites_test import Site
from steered_run import SAVED
from troubled_run import TroubledRun


class FewInodes(TroubledRun, Site):
    def mount_temporary_folder(self, at: int) -> None:
        mounts = self.enclosure("-m", f"mkdir tmp-{at} && mount -t tmpfs -o nr_inodes=300 none tmp-{at}")
        self.entries[at] = ["nsenter", "-t", mounts.pid, "-m", "-w"]
        self.temporary = Path(f"/proc/{mounts.pid}/root{self.folder}/tmp-{at}")
        self.litter: list[Path] = []

    def use_up_inodes(self) -> None:
        for number in range(len(self.litter), 300):
            try:
                (self.temporary / f"litter-{number}").touch()
            except OSError:
                return
            self.litter.append(self.temporary / f"litter-{number}")
        raise CannotRun("the folder has no limit")

    def free_inodes(self, count: int) -> None:
        for _ in range(count):
            self.litter.pop().unlink()

    # journal/bugs/few-inodes-lose-a-stop-signal.md
    def test_lose_no_stop_signal(self) -> None:
        self.mount_temporary_folder(0)
        self.plan(1, "--stop-signal", "USR1", columns=2)
        self.under_way()
        self.use_up_inodes()
        self.machines[0].signal(signal.SIGUSR1)
        within(1, self.use_up_inodes)
        self.free_inodes(100)
        self.assertEnds(self.machines[0], SAVED, seconds=120)

    # journal/bugs/few-inodes-end-resume.md
    def test_do_not_end_resume(self) -> None:
        self.plan(2, columns=2)
        for free in range(36, 15, -1):
            with self.subTest(free=free):
                self.start_with(free)

    def start_with(self, free: int) -> None:
        for disk in self.folder.glob("disk-*"):
            shutil.rmtree(disk)  # A new run does not back off.
        self.create()
        self.mount_temporary_folder(1)
        self.use_up_inodes()
        self.free_inodes(free)
        self.start_all()
        within(4, lambda: re.search("confirmed|cannot (write|create|make)", self.output()))
        code = self.machines[1].exit_code(0.3)
        said = self.machines[1].output()
        self.cut_power()
        self.assertIsNone(code, said)


if __name__ == "__main__":
    main()
