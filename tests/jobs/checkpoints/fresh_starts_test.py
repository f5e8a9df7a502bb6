"""A job whose nodes are all restarted never begins afresh once it has confirmed a checkpoint."""
import os
import re
import signal

from harness import JobTest, Process, main, wait_until

AFRESH = r"restored rank=0 .*no_checkpoint"
ALL_RESTARTED = "the checkpoint that it had confirmed was only in their memory"
HALF = [0, 1, 4, 5]  # Of 4x2.
# A rank's later lives wait while the file `held` exists.
HOLD = 'mkdir "lived-$GRIDCAST_RANK" 2>/dev/null || while [ -e held ]; do sleep 0.05; done; exec "$@"'


class FreshStarts(JobTest):
    def found(self, pattern: str) -> list[str]:
        return re.findall(pattern, "".join(job.output() for job in self.launchers))

    def lose(self, grid: str, victims: list[int], *flags: object, machines: int = 1) -> int:
        """Gives a step that was confirmed before."""
        self.launchers = [self.launch("--grid", grid, "--restarts", 3, "--checkpoints", "memory", *flags,
                                      *(self.cluster(at, machines) if machines > 1 else ()), "--",
                                      "sh", "-c", HOLD, "sh", self.program("saves_and_restores"), 10**9, 10)
                          for at in range(machines)]
        saves = [rf"saved rank={rank} life=(\d+) .*error=none" for rank in victims]
        wait_until(lambda: all(map(self.found, saves)), "the first save")
        pids = [int(self.found(save)[0]) for save in saves]
        confirmed = max(map(int, self.found(r"saved rank=\d+ .*error=none step=(\d+)")))
        for number in signal.SIGSTOP, signal.SIGKILL:  # So that none votes on another's death.
            for pid in pids:
                os.kill(pid, number)
        return confirmed

    def await_outcome(self) -> None:
        wait_until(lambda: len(self.found(AFRESH)) > 1 or self.found("restored step")
                   or self.launchers[0].exit_code(0) is not None, "the job to go on or end")
        self.assertEqual(len(self.found(AFRESH)), 1)

    def assert_fails(self, reason: str) -> None:
        self.await_outcome()
        self.assertEqual(self.found("restored step"), [])
        for job in self.launchers:
            self.assertIn(reason, self.assertEnds(job, 1))

    def check_ended(self, grid: str, victims: list[int], *flags: object, machines: int = 1) -> None:
        self.lose(grid, victims, *flags, machines=machines)
        self.assert_fails(ALL_RESTARTED)

    def test_a_job_that_loses_half_of_its_nodes_restores_if_they_are_back_in_time(self) -> None:
        confirmed = self.lose("4x2", HALF)
        self.await_outcome()
        steps = self.found(r"restored step (\d+)")
        self.assertTrue(steps, self.launchers[0].output()[-2000:])
        self.assertGreaterEqual(int(steps[0]), confirmed)

    def test_a_job_that_loses_half_of_its_nodes_fails_with_the_reason_if_they_are_late(self) -> None:
        (self.folder / "held").touch()
        self.lose("4x2", HALF, "--isolation-timeout", "2s")
        self.launchers[0].must_say("isolated: ")
        (self.folder / "held").unlink()
        self.assert_fails(ALL_RESTARTED)

    # journal/bugs/deaths-in-turn-begin-a-job-afresh.md
    def test_a_job_that_loses_a_state_and_its_copy_with_half_of_its_nodes_fails_with_the_reason(self) -> None:
        self.lose("2x2", [0, 3])
        self.assert_fails("was lost together with its copy")

    def test_a_job_that_loses_over_half_of_its_nodes_fails_with_the_reason(self) -> None:
        self.check_ended("4x2", [0, 1, 4, 5, 6], "--isolation-timeout", "2s")

    def test_a_job_that_loses_all_its_nodes_fails_on_every_machine(self) -> None:
        self.check_ended("2x2", [0, 1, 2, 3], machines=2)

    def test_a_job_that_loses_its_only_rank_fails_with_the_reason(self) -> None:
        self.check_ended("1x1", [0])

    def twice(self, between: str) -> Process:
        """Each rank counts a run on disk. In its first life it then waits for all, runs `between` and fails."""
        script = ('"$0" && { mkdir "lived-$GRIDCAST_RANK" || exit 0; } && '
                  f'until [ "$(ls -d lived-* | wc -l)" = 2 ]; do sleep 0.05; done; {between}; exit 3')
        return self.launch("--grid", "1x2", "--restarts", 3, "--checkpoints", "disk", "--checkpoint-folder", "sea",
                           "--", "sh", "-c", script, self.program("counts_its_runs"))

    def test_a_job_on_disk_goes_on_from_there(self) -> None:
        self.assertEqual(self.assertEnds(self.twice("true")).count("run 2"), 2)

    def test_a_job_whose_disks_are_empty_by_then_fails_with_the_reason(self) -> None:
        output = self.assertEnds(self.twice("rm -rf sea"), 3)  # The script's own code.
        self.assertIn("was lost together with its copy, and is on no disk", output)
        self.assertEqual(output.count("run 1"), 2, output)

    def test_each_program_of_a_script_may_begin_afresh(self) -> None:
        for grid in "1x1", "1x2":
            job = self.launch("--grid", grid, "--checkpoints", "memory", "--", "sh", "-c",
                              '"$0" 10 10 && "$0" 20 10', self.program("saves_and_restores"))
            self.assertEqual(len(re.findall(AFRESH, self.assertEnds(job))), 2, job.output())


if __name__ == "__main__":
    main()
