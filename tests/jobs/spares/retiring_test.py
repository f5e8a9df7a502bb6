"""Retiring nodes, repairing them, and ranks that are slow or hung, on real processes."""
import json
from typing import Any

from harness import GRIDCAST, PATIENCE, JobTest, Process, main, within


class Retiring(JobTest):
    """Ranks 0 to 8 lie in three rows of three, each with a spare at its end."""

    def start(self, *flags: object) -> Process:
        job = self.launch("--grid", "3x4", "--spares", "column", "--checkpoints", "memory", "--state", "state",
                          *flags, "--", self.program("saves_until_told"))
        job.must_say("rank 0 is in process 0.")
        return job

    def command(self, *words: object, code: int = 0) -> str:
        return str(self.assertEnds(self.spawn(GRIDCAST, *words, "state"), code))

    def status(self) -> Any:
        return json.loads(self.command("status", "--json", "--patience", "300ms"))

    def finish(self, job: Process, ranks: int = 9) -> str:
        (self.folder / "end").touch()
        output = str(self.assertEnds(job))
        self.assertEqual(output.count("passed"), ranks, output)
        return output

    def test_a_retired_node_stays_out_until_it_is_restarted_and_then_gets_its_ranks_back(self) -> None:
        job = self.start("--ranks-per-node", 2, "--restarts", 3, "--checkpoint-window", "100s")
        self.assertIn("gives up ranks 8 to 9", self.command("retire", "--wait", 5))
        self.assertTrue(job.says("rank 9 is in process 15."), job.output())
        self.assertTrue(job.says("node 5 has retired"), job.output())
        status = self.status()
        self.assertEqual((status["map"]["dead"], status["seconds_behind"]), ([5], 0))
        self.assertEqual(status["spares"]["moved"], [{"ranks": [8, 9], "home": 5, "holder": 7}])
        self.assertEqual((status["spares"]["retired"], status["gone_by_host"]), ([5], {}))
        self.assertNotIn(5, [culprit["node"] for culprit in status["culprits"]])
        self.assertIn("Retired     node 5", self.command("status", "--patience", "300ms"))

        self.command("restart", 5)
        self.assertTrue(job.says("node 7 has given its ranks back"), job.output())
        self.assertTrue(within(PATIENCE, lambda: self.status()["spares"]["left"] == [3, 7, 11]), job.output())
        self.assertEqual(self.status()["spares"]["retired"], [])
        self.assertEqual(self.finish(job, 18).count("rank 9 is in process 11."), 2)
        story = self.command("story")
        self.assertIn("retired, and gave up ranks 8 to 9 in a save [node 5]", story)
        self.assertIn("gave ranks 8 to 9 back to node 5", story)

    def test_an_idle_spare_retires_at_once_and_too_many_nodes_are_refused(self) -> None:
        job = self.start()
        self.assertIn("goes at once", self.command("retire", "--wait", 3))
        self.assertTrue(within(PATIENCE, lambda: self.status()["spares"]["left"] == [7, 11]))
        self.assertIn("2 spares left", self.command("retire", "0,1,2", code=1))
        self.assertIn("not in the job", self.command("retire", 3, code=1))
        self.assertIn("has not ended", self.command("restart", 4, code=1))
        self.command("retire", 12, code=2)
        self.command("restart", 3)
        self.assertTrue(within(PATIENCE, lambda: self.status()["spares"]["left"] == [3, 7, 11]))
        self.assertNotIn("restore()", self.finish(job))

    def test_status_and_the_log_name_a_slow_rank(self) -> None:
        job = self.start()
        (self.folder / "slow-6").touch()
        self.assertTrue(job.says("rank 5 is slow or hung"), job.output())
        self.assertIn(5, [culprit.get("rank") for culprit in self.status()["culprits"]])
        self.finish(job)

    def test_a_setting_retires_the_node_of_a_slow_rank(self) -> None:
        job = self.start("--retire-below", "40%")
        (self.folder / "slow-6").touch()
        self.assertTrue(job.says("rank 5 is in process 7."), job.output())
        self.assertIn("by `retire-below`", self.finish(job))

    def test_a_setting_replaces_a_hung_rank(self) -> None:
        job = self.start("--rank-timeout", "4s")
        (self.folder / "hang-6").touch()
        self.assertTrue(job.says("rank 5 is in process 7."), job.output())
        self.assertIn("rank 5 has made no call", self.finish(job))

    def test_settings_that_could_do_nothing_are_refused(self) -> None:
        for flags, why in ((["--retire-below", "50%"], "needs `checkpoints` and `spares`"),
                           (["--retire-below", "0.5"], "such as 50%"),
                           (["--checkpoint-window", "6s"], "needs `checkpoints`")):
            self.assertIn(why, self.assertEnds(self.launch("--grid", "2x2", *flags, "--", "true"), 2))


if __name__ == "__main__":
    main()
