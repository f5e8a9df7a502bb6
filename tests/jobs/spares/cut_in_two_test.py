"""A job that goes on without a row, and then loses another. See programs/replayed.cpp."""
import json
import os
import signal
import time

from harness import GRIDCAST, JobTest, Process, main
from replay_test import said

FLAGS = "--spares", "row", "--checkpoints", "memory", "--near-partners", "true", "--save-every", 1
GRID = "--grid", "7x3", *FLAGS


class ASecondLostRow(JobTest):
    def cut_in_two(self, *flags: object, row: int = 3) -> Process:
        """Row 1 dies in timestep 2, and that row in timestep 5. Row 3 cuts off row 2, whose partners it has."""
        (self.folder / "hold").touch()
        job = self.launch("--event-log", "events", *flags, "--", self.program("replayed"),
                          "3@2.1", "4@2.1", "5@2.1", "hold0@5.1")
        job.must_say("rank 0 holds")
        for event in map(json.loads, (self.folder / "events").read_text().splitlines()):
            if event["event"] == "start" and event["node"] // 3 == row:
                os.kill(event["pid"], signal.SIGKILL)
        (self.folder / "hold").unlink()
        return job

    def test_leaves_the_job_waiting_with_its_checkpoint_until_a_row_is_repaired(self) -> None:
        wanted = said("result", str(self.assertEnds(self.launch(*GRID, "--", self.program("replayed")))))
        job = self.cut_in_two(*GRID)
        job.must_say("calls wait for a repair")
        self.assertEnds(self.spawn(GRIDCAST, "restart", "9,10,11"))
        output = str(self.assertEnds(job))
        self.assertEqual(said("result", output), wanted, output)
        self.assertEqual(said("from", output)[9][-1], 5, output)
        self.assertNotIn("evicted", output)

    def test_leaves_it_waiting_though_neither_piece_has_a_majority(self) -> None:
        job = self.cut_in_two("--grid", "8x3", *FLAGS, row=5)
        job.must_say("calls wait for a repair")
        time.sleep(4)  # The launcher finds a job to be stranded sooner.
        self.assertNotIn("the job was ended", job.output())
        self.assertEnds(self.spawn(GRIDCAST, "restart", "15,16,17"))
        output = str(self.assertEnds(job))
        self.assertEqual(said("from", output)[15][-1], 5, output)

    def test_ends_a_job_that_nobody_repairs_after_the_isolation_timeout(self) -> None:
        job = self.cut_in_two(*GRID, "--isolation-timeout", "3s")
        self.assertIn("nothing here restarts a node", self.assertEnds(job, 128 + signal.SIGKILL))

    def test_cannot_be_left_to_near_partners_in_a_job_with_disks(self) -> None:
        job = self.launch("--grid", "2x2", "--checkpoints", "disk", "--checkpoint-folder", "saved",
                          "--near-partners", "true", "--", self.program("replayed"))
        self.assertIn("near-partners: it needs checkpoints in `memory`", self.assertEnds(job, 2))


if __name__ == "__main__":
    main()
