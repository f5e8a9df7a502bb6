"""Disks on a file system that numbers its inodes anew at each mount, and tells no birth times."""

import shutil
from pathlib import Path

from harness import GRIDCAST, Process, main, wait_until
from moved_runs_test import DisksTest


class InodesThatChangeAtEachMount(DisksTest):
    def setUp(self) -> None:
        super().setUp()
        self.holder = self.spawn("setpriv", "--pdeathsig", "KILL", "unshare", "-m", "sh", "-c",
                                 "test -w /dev/fuse && command -v unionfs && echo ready && exec sleep infinity")
        if not self.holder.says("ready"):
            self.skipTest("it needs a mount namespace, FUSE and unionfs")
        self.enter = "nsenter", "-t", self.holder.pid, "-m", "-w"
        for name in "real", "disks":
            (self.folder / name).mkdir()
        self.plan(3, "--spares", 1)
        self.mount_all()

    def mount_all(self) -> None:
        self.server = self.spawn(*self.enter, "unionfs", "-f", f"{self.folder}/real=RW", self.folder / "disks")
        wait_until(lambda: f"{self.folder}/disks" in Path(f"/proc/{self.holder.pid}/mounts").read_text(), "the mount")

    def unmount_all(self) -> None:
        self.must_end(self.spawn(*self.enter, "umount", "--lazy", self.folder / "disks"))
        self.server.end()

    def disk(self, at: int) -> Path:
        return self.folder / f"disks/{at}"

    def on(self, at: int, *words: object) -> Process:
        temporary = self.folder / f"tmp-{at}"
        temporary.mkdir(exist_ok=True)
        return self.spawn(*self.enter, GRIDCAST, *words, variables={"TMPDIR": str(temporary)})

    def resume_without_machine_1(self) -> None:
        self.mount_all()
        self.machines = {}
        for at in 0, 2:
            self.start(at)

    def test_leave_two_disks_of_three_a_majority(self) -> None:
        self.under_way()
        self.stop_at_a_checkpoint()
        self.unmount_all()
        self.resume_without_machine_1()
        self.assert_needs_no_person()

    def test_let_no_backup_pass_for_its_disk(self) -> None:
        self.under_way()
        self.stop_at_a_checkpoint()
        self.unmount_all()
        shutil.copytree((self.folder / "real/0").rename(self.folder / "lost"), self.folder / "real/0")
        self.resume_without_machine_1()
        self.assertTrue(self.machines[0].says("1 of them as a copy"), self.output())


if __name__ == "__main__":
    main()
