"""Jobs of programs/sums_its_shares.cpp, whose sums show which build, variables and input each rank had."""

import os
import re
import signal
from pathlib import Path
from typing import Any

from harness import GRIDCAST, PATIENCE, SOURCE, CannotRun, JobTest, Process, within


class SharesTest(JobTest):
    """Three machines and perhaps a standby, each with a key file of its own."""

    grid: tuple[object, ...] = ("--grid", "3x1")
    flags: tuple[object, ...] = ()
    words: tuple[object, ...] = ("./model",)
    shares_a_disk = False

    def setUp(self) -> None:
        super().setUp()
        self.build("model", gain=1)
        for machine in range(4):
            self.replace(f"key-{machine}", self.key.read_bytes())

    def replace(self, name: str, content: bytes | str) -> Path:
        """By a new file, as a linker or an editor does."""
        draft = self.folder / "draft"
        draft.touch(0o700)
        draft.write_bytes(content.encode() if isinstance(content, str) else content)
        (self.folder / name).parent.mkdir(exist_ok=True)
        return draft.rename(self.folder / name)

    def build(self, name: str, gain: int) -> Path:
        built = self.program("sums_its_shares").read_bytes()
        return self.replace(name, built.replace(b"the gain is 1", b"the gain is %d" % gain))

    def standby(self) -> tuple[object, ...]:
        return "--standby", f"{self.network}.4"

    def on(self, machine: int, verb: str, *flags: object, **options: Any) -> Process:
        named = ("--job-name", "sea", "--checkpoint-folder", "disk" if self.shares_a_disk else f"disk-{machine}")
        return self.spawn(GRIDCAST, verb, *(("--checkpoints", "memory") if verb == "run" else named),
                          *self.cluster(machine, 3)[:-1], f"key-{machine}", *self.grid, *self.flags, *flags,
                          "--", *self.words, **options)

    def under_way(self, verb: str, machines: int = 3) -> list[Process]:
        if verb == "resume":
            self.on(0, "create").must_say("is recorded")
        launchers = [self.on(machine, verb) for machine in range(machines)]
        self.must_go_on(*launchers[:3])
        for standby in launchers[3:]:
            standby.must_say("stands by")
        return launchers

    @staticmethod
    def sums(launcher: Process) -> list[int]:
        return [int(it) for it in re.findall(r"the sum is (\d+)\n", launcher.output())]

    def go_on(self, *launchers: Process) -> bool:
        """Whether each makes several more sums."""
        wanted = {it: len(self.sums(it)) + 9 for it in launchers}

        def have_summed() -> bool:
            return all(len(self.sums(it)) >= count for it, count in wanted.items())

        within(PATIENCE, lambda: have_summed() or any(it.popen.poll() is not None for it in launchers))
        return have_summed()

    def must_go_on(self, *launchers: Process) -> None:
        if not self.go_on(*launchers):
            raise CannotRun("the job did not get under way")

    def assert_go_on(self, *launchers: Process, sums: set[int]) -> None:
        """`sums` are all that the job has ever made."""
        self.assertTrue(self.go_on(*launchers))
        self.assertEqual({total for it in self.all_spawned for total in self.sums(it)}, sums)

    def end_attempt(self, launcher: Process) -> None:
        (self.folder / "abort").touch()
        self.assertTrue(launcher.says("attempt 2 of run sea"))

    @staticmethod
    def lives(rank: int, launcher: Process) -> list[int]:
        return [int(it) for it in re.findall(rf"rank {rank} is process (\d+)\n", launcher.output())]

    def kill(self, rank: int, launcher: Process) -> None:
        os.kill(self.lives(rank, launcher)[-1], signal.SIGKILL)

    def assert_comes_back(self, rank: int, launcher: Process) -> None:
        """Once it is killed."""
        before = self.lives(rank, launcher)
        self.kill(rank, launcher)
        within(PATIENCE, lambda: self.lives(rank, launcher) != before or launcher.popen.poll() is not None)
        self.assertNotEqual(self.lives(rank, launcher), before)

    def under_slurm(self, script: str, *words: object) -> Process:
        """`script` gets `words` as its arguments."""
        if self.spawn("sh", "-c", "command -v slurmctld && unshare --net --pid --fork true").exit_code() != 0:
            self.skipTest("it needs root, and the packages in the group `slurm`")
        return self.spawn(SOURCE / "tests/launch/private-slurm", "sh", "-c", script, "sh", *words)
