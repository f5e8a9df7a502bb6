"""A steered run whose machines lose their power and their disks."""

import contextlib
import os
import re
import select
import shutil
import signal
from collections.abc import Callable

from harness import GRIDCAST, PATIENCE, CannotRun, Process, wait_until
from machine_room import descendants, send
from steered_run import SteeredRun


class TroubledRun(SteeredRun):
    def setUp(self) -> None:
        super().setUp()
        self.entries: dict[int, list[object]] = {}  # The words that run a command on a machine.

    def on(self, at: int, *words: object) -> Process:
        temporary = self.folder / f"tmp-{at}"
        temporary.mkdir(exist_ok=True)
        return self.spawn(*self.entries.get(at, []), GRIDCAST, *words, variables={"TMPDIR": str(temporary)})

    def cut_power(self, *machines: int) -> int:
        """Of these, or else of all, at one moment. Gives the last step that was confirmed."""
        struck = machines or tuple(self.machines)
        launchers = [self.machines[at].pid for at in struck if self.machines[at].exit_code(0) is None]
        send(launchers, signal.SIGSTOP)
        handles = []
        for pid in launchers + [child for launcher in launchers for child in descendants(launcher)]:
            with contextlib.suppress(ProcessLookupError):
                handles.append(os.pidfd_open(pid))
        for number in signal.SIGSTOP, signal.SIGKILL:
            for handle in handles:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(handle, number)
        for handle in handles:
            select.select([handle], [], [], PATIENCE)  # Until it has ended, and freed its port.
            os.close(handle)
        confirmed = self.last("confirmed")
        for at in struck:
            self.machines.pop(at).end()
            shutil.rmtree(self.folder / f"tmp-{at}", ignore_errors=True)
        return confirmed

    def wait_for(self, condition: Callable[[], object], unless: str) -> None:
        """Only a line that matches `unless` breaks a promise. Any other end leaves the case unplayed."""

        def has_ended() -> bool:
            return all(machine.exit_code(0) is not None for machine in self.machines.values())

        wait_until(lambda: re.search(unless, self.output()) or condition() or has_ended(), f"progress or `{unless}`")
        if found := re.search(unless, self.output()):
            self.fail(found[0])
        if not condition():
            raise CannotRun(f"all machines have ended, and none said `{unless}`")

    def assert_goes_on(self, unless: str) -> None:
        """Saves must have been stopped before the fault, or a late line might pass for progress."""
        goal = self.last("confirmed") + 3
        self.wait_for(lambda: self.last("confirmed") >= goal, unless)

    def assert_resumes(self, confirmed: int, unless: str, verb: str = "resume") -> None:
        self.start_all(verb)
        self.wait_for(lambda: self.last("confirmed") >= confirmed + 3, unless)
        if self.last("restored") < confirmed:  # No mark may excuse that.
            raise RuntimeError(f"the run went back behind step {confirmed}")

    def stop_saving(self) -> None:
        self.steer("no-saves")
        wait_until(lambda: self.last("unsaved") > self.last("confirmed"), "a step with no save")

    def must_go_on(self) -> None:
        """Waits for a checkpoint that was begun after this call, however late the ranks' lines come."""
        self.stop_saving()
        self.allow("no-saves")
        wait_until(lambda: self.last("confirmed") > self.last("unsaved"), "a checkpoint")

    def wait_for_members(self, nodes: int) -> None:
        def all_are_in() -> bool:
            status = self.on(0, "status")
            status.exit_code()
            return bool(re.search(rf"Answers +{nodes} nodes", status.output())) and "without" not in status.output()

        wait_until(all_are_in, "all nodes to be members")

    def retire(self, *nodes: int) -> None:
        """Their ranks move to spares, and are confirmed there."""
        for node in nodes:
            self.must_end(self.on(0, "retire", "--wait", node))
        self.must_go_on()

    def keepers(self, rank: int) -> set[int]:
        """The machines that have its files of the newest checkpoint. Call stop_saving() first."""
        names = {folder.name for folder in self.folder.glob("disk-*/checkpoint-*")}
        newest = max(names, key=lambda name: (int(name.split("-")[1]), int(name.split("-")[3])))
        files = f"{newest}/rank-{rank}", f"{newest}/rank-{rank}.copy"
        return {at for at in range(self.count) for file in files if (self.disk(at) / file).exists()}
