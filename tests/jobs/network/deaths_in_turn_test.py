"""Every node dies within one timestep, but each is admitted again before the next dies."""
import json
import os
import signal

from harness import CannotRun, JobTest, main


class DeathsInTurn(JobTest):
    def check_no_fresh_start(self, victims: list[int], nodes: int = 2) -> None:
        job = self.launch("--grid", f"1x{nodes}", "--restarts", 1, "--checkpoints", "memory", "--event-log", "events",
                          "--", self.program("saves_and_computes"))
        for rank in range(nodes):
            job.must_say(f"[{rank}] saved")
        events = map(json.loads, (self.folder / "events").read_text().splitlines())
        pids = {event["rank"]: event["pid"] for event in events if event["event"] == "start"}
        for rank in victims:
            os.kill(pids[rank], signal.SIGKILL)
            if not job.says(f"[{rank}] is back"):
                break
        (self.folder / "enough").touch()
        if job.exit_code() is None:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("[0] saved"), 1, job.output())
        if len(victims) == nodes:
            self.assertEqual(self.assertEnds(job, 1).count("was lost together with its copy"), nodes, job.output())
        else:
            self.assertIn("restored step 1", self.assertEnds(job))

    def test_a_job_restores_if_only_the_lower_of_two_dies(self) -> None:
        self.check_no_fresh_start([0])

    def test_a_job_does_not_begin_afresh_if_both_die(self) -> None:
        self.check_no_fresh_start([0, 1])

    def test_nor_if_all_of_three_die(self) -> None:
        self.check_no_fresh_start([0, 1, 2], nodes=3)


if __name__ == "__main__":
    main()
