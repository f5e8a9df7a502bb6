"""One more fault meets a run whose folders were copied, or whose shared folder lacked a mount."""

import re
import shutil
from pathlib import Path

from harness import GRIDCAST, Process, known_issue, main, symptom, wait_until
from steered_run import SAVED, SteeredRun


class DisksTest(SteeredRun):
    def wait_for_flushes(self) -> None:
        wait_until(lambda: self.machines[0].output().count("[0] confirmed") >= 3, "flushes")

    def stop_at_a_checkpoint(self) -> int:
        """Gives the last step that the program knew to be confirmed."""
        self.on(0, "stop", "--at-checkpoint")
        for machine in self.machines.values():
            self.must_end(machine, SAVED)
        return self.last("confirmed")

    def assert_needs_no_person(self) -> None:
        wait_until(lambda: re.search(r"--lost-disks|was refused|\] confirmed", self.output()), "a verdict")
        self.assertIn("] confirmed", self.output())

    def has_restored(self) -> bool:
        wait_until(lambda: re.search(r"was refused|\] restored \d+ ", self.output()), "the restore")
        return "] restored" in self.output()

    def run_for_a_while(self) -> int:
        self.start_all("run")
        self.wait_for_flushes()
        return self.stop_at_a_checkpoint()

    def assert_does_not_go_back(self, known: int) -> None:
        self.start_all("run")
        if self.has_restored():
            self.assertGreaterEqual(self.last("restored"), known, "the run went back")

    def unmount(self, at: int) -> None:
        self.disk(at).rename(self.disk(at).with_name(f"unmounted-{at}"))

    def mount(self, at: int) -> None:
        self.disk(at).rename(self.disk(at).with_name(f"mount-point-{at}"))
        self.disk(at).with_name(f"unmounted-{at}").rename(self.disk(at))

    def spread(self, machines: int, keeper: int | None = None) -> None:
        """A run goes from a shared folder to a copy on each machine. The keeper gets the original."""
        self.plan(machines, shared=True)
        self.run_for_a_while()
        shared, self.shared = self.disk(0), False
        for at in set(range(machines)) - {keeper}:
            shutil.copytree(shared, self.disk(at))
        if keeper is not None:
            shared.rename(self.disk(keeper))
        self.run_for_a_while()


class AFolderThatWasHandedRound(DisksTest):
    def test_lets_no_backup_of_one_disk_take_the_run_back(self) -> None:
        self.spread(3, keeper=1)
        backup = shutil.copytree(self.disk(0), self.folder / "backup")
        self.unmount(2)
        known = self.run_for_a_while()
        self.mount(2)
        self.disk(0).rename(self.folder / "lost")
        shutil.copytree(backup, self.disk(0))
        self.unmount(1)
        self.assert_does_not_go_back(known)


class CopiesWithoutBirthTimes(DisksTest):
    """The disks are on a ramfs, in a namespace that only the launchers enter."""

    kind = "ramfs"

    def setUp(self) -> None:
        super().setUp()
        (self.folder / "disks").mkdir()
        setup = f"mount -t {self.kind} none disks && echo ready && exec sleep infinity"
        self.holder = self.spawn("setpriv", "--pdeathsig", "KILL", "unshare", "-m", "sh", "-c", setup)
        if not self.holder.says("ready"):
            self.skipTest("it needs a mount namespace")
        self.root = f"/proc/{self.holder.pid}/root"

    def disk(self, at: int) -> Path:
        return Path(f"{self.root}{self.folder}/disks/{super().disk(at).name}")

    def on(self, at: int, *words: object) -> Process:
        temporary = self.folder / f"tmp-{at}"
        temporary.mkdir(exist_ok=True)
        inside = [str(word).removeprefix(self.root) for word in words]
        enter = "nsenter", "-t", self.holder.pid, "-m", "-w"
        return self.spawn(*enter, GRIDCAST, *inside, variables={"TMPDIR": str(temporary)})

    def test_let_no_stale_one_take_the_run_back(self) -> None:
        self.spread(2)
        self.unmount(1)
        self.start_all("run")
        if not self.has_restored():
            return  # One disk of two is no majority.
        self.wait_for_flushes()
        known = self.stop_at_a_checkpoint()
        self.mount(1)
        self.unmount(0)
        self.assert_does_not_go_back(known)

    def test_outlive_the_loss_of_one(self) -> None:
        self.spread(3)
        shutil.rmtree(self.disk(2))
        self.start_all("run")
        self.assert_needs_no_person()


class AMachineThatIsLostBeforeTheFirstRestore(DisksTest):
    def move(self) -> None:
        for at in range(self.count):
            shutil.copytree(self.disk(at).rename(self.folder / f"old-{at}"), self.disk(at))

    def test_is_replaced_in_a_run_that_was_moved(self) -> None:
        self.plan(4, "--spares", 2, columns=2)
        self.under_way()
        self.stop_at_a_checkpoint()
        self.move()
        self.steer("no-join")
        self.start_all()
        for machine in self.machines.values():
            machine.must_say("waits to join")
        self.machines.pop(1).end()
        self.allow("no-join")
        self.assert_needs_no_person()

    @known_issue(
        "stranded run",
        trigger="A run is moved by copying, and loses a machine before it has begun on all of them.",
        effect="It waits for that machine, since the other copies might be old backups.",
        way_round="Start it once with `--lost-disks`.",
    )
    def test_is_replaced_if_it_never_came_after_the_move(self) -> None:
        self.plan(4, "--spares", 2, columns=2)
        self.under_way()
        self.stop_at_a_checkpoint()
        self.move()
        self.machines.clear()
        for at in 0, 2, 3:
            self.start(at)
        with symptom("start the job with --lost-disks"):
            self.assert_needs_no_person()


class ASharedFolderThatOneMachineLacked(DisksTest):
    is_mounted = True

    def disk(self, at: int) -> Path:
        return super().disk(at) if self.is_mounted or at != 1 else self.folder / "mount-point"

    def start_once_without_the_mount(self) -> None:
        self.is_mounted = False
        self.start_all()
        wait_until(lambda: re.search(r"share one of|\] confirmed", self.output()), "a save")
        for machine in self.machines.values():
            machine.end()
        self.is_mounted = True
        self.start_all()
        self.assert_needs_no_person()

    def test_in_the_first_attempt_keeps_its_majority(self) -> None:
        self.plan(3, shared=True)
        self.create()
        self.start_once_without_the_mount()

    def test_keeps_its_majority_on_two_machines(self) -> None:
        self.plan(2, shared=True)
        self.under_way()
        self.stop_at_a_checkpoint()
        self.start_once_without_the_mount()


if __name__ == "__main__":
    main()
