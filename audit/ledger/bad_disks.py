"""Disks fill up, fail, hang, or come back old or empty. Each is a tmpfs."""

import contextlib
import shutil
from collections.abc import Callable
from pathlib import Path

from machines import shell

from .orders import Operator
from .room import Host

SIZE = "size=64m"


class BadDisks(Operator):
    def disk_of(self, host: Host) -> Path:
        return self.folder / f"disk{host.index}"

    def play(self) -> None:
        disks = list(map(self.disk_of, self.hosts))
        for disk in disks:
            shell(f"mkdir {disk}; mount -t tmpfs -o {SIZE},mode=700 none {disk}")
        super().play()
        for disk in disks:
            self.note("listing", files=sorted(map(str, disk.rglob("*"))))

    def spoil_a_disk(self, spoil: Callable[[Path], Callable[[], object]]) -> None:
        """Briefly, or else the run must go on without it, perhaps after a power cut."""
        self.see_it_recover()
        (host,) = self.holders()
        self.note("bad_disk", machines=[host.index])
        mend = spoil(self.disk_of(host))
        self.let_pass((0, 0.3), (0.5, 4))
        if self.dice.random() < 0.4:
            self.reboot(self.hosts, (0, 0))
        if self.dice.random() < 0.7:
            self.see_it_recover(at_home=False)
        mend()
        self.note("mend")
        self.see_it_recover()
        self.note("good_disk")

    def fill_disk(self) -> None:
        def fill(disk: Path) -> Callable[[], object]:
            room_left = self.dice.choice((0, 0, 16 << 10))

            def has_shrunk() -> bool:
                size = shutil.disk_usage(disk).used + room_left
                return not shell(f"mount -o remount,size={size} none {disk} 2>&1 || true")

            self.until("a full disk", has_shrunk)
            return lambda: shell(f"mount -o remount,{SIZE} none {disk}")

        self.spoil_a_disk(fill)

    def mark_a_disk(self, suffix: str) -> None:
        """For client/bad_disk.c."""

        def mark(disk: Path) -> Callable[[], object]:
            disk.with_suffix(suffix).touch()
            return disk.with_suffix(suffix).unlink

        self.spoil_a_disk(mark)

    def hang_disk(self) -> None:
        self.mark_a_disk(".hangs")

    def fail_disk(self) -> None:
        self.mark_a_disk(".fails")

    def pause_disks(self) -> None:
        """Two or more together, for less than `disk-timeout` or for longer."""
        self.see_it_recover()
        hosts = self.holders(self.dice.randint(2, len(self.hosts)))
        marks = [self.disk_of(host).with_suffix(".hangs") for host in hosts]
        self.note("bad_disk", machines=[host.index for host in hosts])
        self.note("freeze")
        for mark in marks:
            mark.touch()
        self.mend_later([mark.unlink for mark in marks])
        self.see_it_recover()
        self.note("good_disk")

    def swap_disk(self, host: Host, source: Path | None) -> None:
        """Its machine returns to the running job, or is the first to boot after a power cut."""
        self.see_it_recover()
        others = [x for x in self.hosts if x is not host] * self.dice.randrange(2)
        self.power_off([host, *others])
        self.let_pass((0.5, 1))
        shell(f"find {self.disk_of(host)} -mindepth 1 -delete")
        if source:
            shutil.copytree(source, self.disk_of(host), dirs_exist_ok=True)
        self.boot([host])
        self.let_pass((0, 0), (0, 3))
        self.boot(others)
        self.see_it_recover()

    def empty_disk(self) -> None:
        self.swap_disk(self.holders()[0], None)

    def old_disk(self) -> None:
        """As from a snapshot, which may be of an earlier attempt."""
        self.see_it_recover()
        (host,), snapshot = self.holders(), self.folder / "snapshot"
        wake = host.freeze()
        with contextlib.suppress(shutil.Error):  # A removal may have been under way.
            shutil.copytree(self.disk_of(host), snapshot)
        wake()
        if self.dice.random() < 0.5:
            self.power_cut()
        self.swap_disk(host, snapshot)
        shutil.rmtree(snapshot)
