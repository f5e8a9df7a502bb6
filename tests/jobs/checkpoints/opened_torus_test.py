"""A torus that has lost its idle row is a mesh, and later saves must outlive one row of that."""
import json
import os
import re
import signal

from harness import JobTest, main, wait_until


class AnOpenedTorus(JobTest):
    """The grid is 7x2, and its last row is idle."""

    def loses_a_row(self, *flags: str) -> None:
        job = self.launch("--grid", "7x2", "--spares", 2, "--checkpoints", "memory", "--restarts", 1, "--log", "info",
                          "--event-log", "events", *flags, "--", self.program("saves_and_restores"), 10**9, 10)
        job.must_say("saved rank=0")
        starts = map(json.loads, (self.folder / "events").read_text().splitlines())
        pids = {start["node"]: start["pid"] for start in starts}
        for node in 12, 13:
            os.kill(pids[node], signal.SIGSTOP)
        job.must_say("has 12 nodes")
        saves = job.output().count("saved rank=0")
        wait_until(lambda: job.output().count("saved rank=0") > saves + 3, "more saves")
        for number in signal.SIGSTOP, signal.SIGKILL:  # Row 1, and the row that it cuts off.
            for node in range(4):
                os.kill(pids[node], number)

        def restores() -> list[str]:
            return re.findall(r"restored rank=6 .*error=(\w+)", job.output())

        wait_until(lambda: len(restores()) > 1, "the restore")
        self.assertEqual(restores()[1], "none")

    def test_a_mesh_outlives_a_row(self) -> None:
        self.loses_a_row("--wrap=false")

    def test_so_does_a_torus_without_its_idle_row(self) -> None:
        self.loses_a_row()

    def test_a_torus_without_its_idle_row_outlives_a_row_though_no_save_blocks(self) -> None:
        (self.folder / "only-requests").touch()
        self.loses_a_row()


if __name__ == "__main__":
    main()
