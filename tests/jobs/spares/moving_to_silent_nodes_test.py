"""Idle nodes that are lost just before ranks go home to them."""
import json
import os
import signal

from harness import GRIDCAST, JobTest, Process, main, wait_until, within

MACHINE = [0, 1, 2]


class MovingToSilentNodes(JobTest):
    """Row 0 stands for a machine. It is lost, comes back idle, and is lost again."""

    def signal_the_machine(self, number: int) -> None:
        events = map(json.loads, (self.folder / "events").read_text().split("\n")[:-1])
        newest = {event["node"]: event["pid"] for event in events if event["event"] == "start"}
        for node in MACHINE:
            os.kill(newest[node], number)

    def the_machine_is_idle(self) -> bool:
        status = self.spawn(GRIDCAST, "status", "--json", "state")
        if status.exit_code() != 0:
            return False
        said = json.loads(status.output())
        return said["spares"]["left"] == MACHINE and not said["map"]["cut"]

    def start_with_the_machine_silent(self) -> Process:
        for name in "end", "events":
            (self.folder / name).unlink(missing_ok=True)
        (self.folder / "no-saves").touch()
        job = self.launch("--grid", "3x3", "--spares", "column", "--checkpoints", "memory", "--restarts", 5,
                          "--suspicion-timeout", "5s", "--state", "state", "--event-log", "events",
                          "--", self.program("saves_until_told"))
        job.must_say("rank 0 is in process 0.")
        self.signal_the_machine(signal.SIGSTOP)
        job.must_say("is in process 5.")
        self.signal_the_machine(signal.SIGKILL)
        wait_until(self.the_machine_is_idle, "the machine's return")
        self.signal_the_machine(signal.SIGSTOP)
        return job

    def assert_it_outlives_the_machine(self, job: Process) -> None:
        self.signal_the_machine(signal.SIGKILL)
        (self.folder / "no-saves").touch()
        (self.folder / "end").touch()
        self.assertEnds(job)

    def test_the_job_outlives_it_though_a_save_comes_before_the_next_map(self) -> None:
        # The first holder's going may stop the second in its save, which leaves a majority by luck.
        for _ in range(4):
            job = self.start_with_the_machine_silent()
            (self.folder / "no-saves").unlink()
            within(8, lambda: job.output().count("back to node") == 2)
            gone = job.output().count("back to node")
            self.assert_it_outlives_the_machine(job)
            if gone != 1:
                break


if __name__ == "__main__":
    main()
