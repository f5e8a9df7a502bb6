"""A restore whose first packets pass through a node that has only just been admitted."""
import os
import re
import signal
import time

from harness import JobTest, Process, main, wait_until, within


class RestoreAfterARestart(JobTest):
    """The way from node 0 to node 1 is through node 2, which is killed again and again."""

    @staticmethod
    def processes(job: Process) -> list[int]:
        return [int(it) for it in re.findall(r"^\[2\] process (\d+)\.", job.output(), re.M)]

    def restart_slowly(self, job: Process) -> bool:
        """Whether a restore ends. The new process runs in snatches, as on a busy host, and so reads
        the map that admits it together with the packets that follow."""
        restores, earlier = job.output().count("restored"), self.processes(job)

        def has_restored() -> bool:
            return bool(job.output().count("restored") > restores)

        os.kill(earlier[-1], signal.SIGKILL)
        wait_until(lambda: self.processes(job) != earlier, "the restart")
        newcomer = self.processes(job)[-1]
        for _ in range(700):
            if has_restored():
                break
            os.kill(newcomer, signal.SIGSTOP)
            time.sleep(0.02)
            os.kill(newcomer, signal.SIGCONT)
            time.sleep(0.0001)
        return bool(within(10, has_restored))

    def outlives(self, deaths: int, *arguments: str) -> None:
        job = self.launch("--grid", "3x3", "--cut", "0-1", "--checkpoints", "memory", "--restarts", deaths,
                          "--", self.program("restores_beside_its_rows"), *arguments)
        job.must_say("restored")
        for death in range(deaths):
            self.assertTrue(self.restart_slowly(job), f"no restore has ended after death {death + 1}")

    def test_it_ends_in_a_job_that_has_only_the_world(self) -> None:
        self.outlives(5)

    def test_it_ends_in_a_job_that_has_split_the_world(self) -> None:
        self.outlives(120, "rows")


if __name__ == "__main__":
    main()
