"""Every node dies within one timestep, but each is admitted again before the next dies."""
import json
import os
import signal

from harness import CannotRun, JobTest, known_issue, main


class DeathsInTurn(JobTest):
    def check_no_fresh_start(self, victims: list[int]) -> None:
        job = self.launch("--grid", "1x2", "--restarts", 1, "--checkpoints", "memory", "--event-log", "events",
                          "--", self.program("saves_and_computes"))
        for rank in 0, 1:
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

    def test_a_job_restores_if_only_the_lower_of_two_dies(self) -> None:
        self.check_no_fresh_start([0])

    # journal/bugs/deaths-in-turn-begin-a-job-afresh.md
    @known_issue(
        "lost data",
        trigger="With `--restarts`, every node dies between two calls, each after the last is back. "
                "The checkpoint is only in memory, or its folder is gone.",
        effect="`restore()` answers as if nothing had ever been saved. The job begins afresh, and exits with 0.",
        way_round="Exit on `no_checkpoint` if `rejoined()` is true.")
    def test_a_job_does_not_begin_afresh_if_both_die(self) -> None:
        self.check_no_fresh_start([0, 1])


if __name__ == "__main__":
    main()
