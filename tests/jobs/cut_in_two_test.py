"""A job that goes on without a row, and then loses another. See programs/replayed.cpp."""
import json
import os
import signal

from harness import GRIDCAST, JobTest, Process, main
from replay_test import said

GRID = "--grid", "7x3", "--spares", "row", "--checkpoints", "memory", "--near-partners", "true", "--save-every", 1


class ASecondLostRow(JobTest):
    def cut_in_two(self, *flags: object) -> Process:
        """Row 1 dies in timestep 2, and row 3 in timestep 5. So row 2 is cut off, with its partners in row 3."""
        (self.folder / "hold").touch()
        job = self.launch(*GRID, "--event-log", "events", *flags, "--", self.program("replayed"),
                          "3@2.1", "4@2.1", "5@2.1", "hold0@5.1")
        job.must_say("rank 0 holds")
        for event in map(json.loads, (self.folder / "events").read_text().splitlines()):
            if event["event"] == "start" and event["node"] in (9, 10, 11):
                os.kill(event["pid"], signal.SIGKILL)
        (self.folder / "hold").unlink()
        return job

    def test_leaves_the_job_waiting_with_its_checkpoint_until_a_row_is_repaired(self) -> None:
        wanted = said("result", str(self.assertEnds(self.launch(*GRID, "--", self.program("replayed")))))
        job = self.cut_in_two()
        job.must_say("calls wait for a repair")
        self.assertEnds(self.spawn(GRIDCAST, "restart", "9,10,11"))
        output = str(self.assertEnds(job))
        self.assertEqual(said("result", output), wanted, output)
        self.assertEqual(said("from", output)[9][-1], 5, output)
        self.assertNotIn("evicted", output)

    def test_ends_a_job_that_nobody_repairs_after_the_isolation_timeout(self) -> None:
        job = self.cut_in_two("--isolation-timeout", "3s")
        self.assertIn("nothing here restarts a node", self.assertEnds(job, 128 + signal.SIGKILL))

    def test_cannot_be_left_to_near_partners_in_a_job_with_disks(self) -> None:
        job = self.launch("--grid", "2x2", "--checkpoints", "disk", "--checkpoint-folder", "saved",
                          "--near-partners", "true", "--", self.program("replayed"))
        self.assertIn("near-partners: it needs checkpoints in `memory`", self.assertEnds(job, 2))


if __name__ == "__main__":
    main()
