"""Every node dies within one timestep, but each is admitted again before the next dies."""
import json
import os
import re
import signal

from harness import PATIENCE, JobTest, main, within

REMADE = "lost copies are remade"
LOST = "was lost together with its copy"


class DeathsInTurn(JobTest):
    def begin(self, nodes: int, ranks_per_node: int = 1) -> None:
        self.job = self.launch("--grid", f"1x{nodes}", "--ranks-per-node", ranks_per_node, "--restarts", 1,
                               "--checkpoints", "memory", "--event-log", "events", "--log", "info",
                               "--", self.program("saves_and_computes"))
        for rank in range(nodes * ranks_per_node):
            self.job.must_say(f"[{rank}] saved")
        events = map(json.loads, (self.folder / "events").read_text().splitlines())
        self.pids: dict[int, int] = {event["rank"]: event["pid"] for event in events if event["event"] == "start"}

    def kill(self, rank: int) -> None:
        os.kill(self.pids[rank], signal.SIGKILL)
        self.assertTrue(self.job.says(f"[{rank}] is back"), self.job.output())

    def assertNoFreshStart(self, code: int) -> str:
        (self.folder / "enough").touch()
        output = self.assertEnds(self.job, code)
        self.assertEqual(output.count("[0] saved"), 1, output)
        return output

    def check_loss(self, nodes: int) -> None:
        """A stopped rank of the last node holds the remaking of copies up, as long states would."""
        self.begin(nodes, ranks_per_node=2)
        os.kill(self.pids[2 * nodes - 1], signal.SIGSTOP)
        for node in range(nodes):
            self.kill(2 * node)
        output = self.assertNoFreshStart(1)
        for node in range(nodes):  # A leader that fails may end its other rank before that has spoken.
            self.assertEqual(len(re.findall(rf"(?m)^\[{2 * node}\] .*{LOST}", output)), 1, output)
        self.assertNotIn("restored step", output)

    def test_a_job_restores_if_only_the_lower_of_two_dies(self) -> None:
        self.begin(2)
        self.kill(0)
        self.assertIn("restored step 1", self.assertNoFreshStart(0))

    def test_a_job_does_not_begin_afresh_if_both_die(self) -> None:
        self.check_loss(nodes=2)

    def test_nor_if_all_of_three_die(self) -> None:
        self.check_loss(nodes=3)

    def test_all_restore_or_all_tell_of_the_loss_if_deaths_race_the_remaking(self) -> None:
        for nodes in 2, 3:
            (self.folder / "enough").unlink(missing_ok=True)
            (self.folder / "events").unlink(missing_ok=True)
            self.begin(nodes)
            for rank in range(nodes):
                self.kill(rank)
            (self.folder / "enough").touch()
            is_lost = self.job.exit_code() == 1
            output = self.assertNoFreshStart(1 if is_lost else 0)
            self.assertEqual((output.count(LOST), output.count("restored step 1")),
                             (nodes, 0) if is_lost else (0, nodes), output)

    def test_a_job_restores_if_each_death_leaves_time_to_remake_the_copies(self) -> None:
        self.begin(3)
        for rank in range(3):
            remade = self.job.output().count(REMADE)
            self.kill(rank)
            self.assertTrue(within(PATIENCE, lambda before=remade: self.job.output().count(REMADE) > before))
        self.assertEqual(self.assertNoFreshStart(0).count("restored step 1"), 3)


if __name__ == "__main__":
    main()
