"""A job that also has disks keeps its newest checkpoint through the loss of one column, as one without them does."""

import json
import os
import re
import signal

from harness import CannotRun, JobTest, main, wait_until

DISKS = "disk", "--checkpoint-folder", "disk", "--disk-interval", "3600s"


class AMeshWithDisks(JobTest):
    """The grid is 3x4, and its last column is idle. It loses column 1, which cuts column 0 off."""

    def send(self, number: int, *nodes: int) -> None:
        for node in nodes:
            os.kill(self.pids[node], number)

    def steps(self, news: str) -> list[int]:
        return [int(step) for step in re.findall(rf"{news} rank=0 .*error=none step=(\d+)\s", self.job.output())]

    def loses_a_column(self, *checkpoints: str, in_turn: bool) -> None:
        self.job = self.launch("--grid", "3x4", "--wrap=false", "--spares", "column", "--checkpoints", *checkpoints,
                               "--restarts", 1, "--log", "info", "--event-log", "events", "--",
                               self.program("saves_and_restores"), 10**9, 10)
        wait_until(lambda: len(self.steps("saved")) > 5, "some saves")
        if checkpoints == DISKS:
            self.job.must_say("is confirmed on disk")
        starts = map(json.loads, (self.folder / "events").read_text().splitlines())
        self.pids: dict[int, int] = {start["node"]: start["pid"] for start in starts}
        if self.steps("restored"):
            raise CannotRun("a node was lost beforehand")
        confirmed = self.steps("saved")[-1]
        if in_turn:
            self.send(signal.SIGSTOP, 1)
            wait_until(lambda: re.search(r"node 3 at \S+ map \d+ has 11 nodes", self.job.output()), "the next map")
        self.send(signal.SIGSTOP, 1, 5, 9)
        self.job.must_say("has 6 nodes" if in_turn else "majority")
        self.send(signal.SIGKILL, 1, 5, 9)
        wait_until(lambda: self.steps("restored"), "the restore")
        self.assertGreaterEqual(self.steps("restored")[0], confirmed)

    def test_needs_none_to_outlive_a_column_whose_nodes_go_in_turn(self) -> None:
        self.loses_a_column("memory", in_turn=True)

    def test_outlives_a_column_that_goes_at_once(self) -> None:
        self.loses_a_column(*DISKS, in_turn=False)

    # journal/bugs/disks-weaken-the-copies-in-memory.md
    def test_outlives_a_column_whose_nodes_go_in_turn(self) -> None:
        self.loses_a_column(*DISKS, in_turn=True)


if __name__ == "__main__":
    main()
