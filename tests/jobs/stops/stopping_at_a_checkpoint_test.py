"""A job that is asked to stop at a checkpoint saves to disk, exits with 75, and can be resumed."""

import re
import signal

from harness import GRIDCAST, JobTest, Process, main

NOT_FINISHED = 75


class StoppingAtACheckpoint(JobTest):
    def sail(self, folder: str, steps: int, *flags: object) -> Process:
        ocean = self.built("examples/ocean_model")
        return self.launch(
            *("--grid", "2x3", "--spares", "column", "--restarts", 3, "--disk-interval", "3600s"),
            *(*flags, "--", ocean, folder, steps, 8),
        )

    def under_way(self, *flags: object) -> Process:
        job = self.sail("sea", 10**9, *flags)
        job.must_say("step 100:")
        return job

    def check_that_it_resumes(self, output: str) -> None:
        """With such an interval, only the stop can have put a later step than 0 on disk."""
        self.assertNotIn("restart", output)
        drawn = max(map(int, re.findall(r"step (\d+): variance", output)))
        resumed, calm = (self.assertEnds(self.sail(sea, drawn + 200)) for sea in ("sea", "calm"))
        self.assertGreaterEqual(int(re.findall(r"starting from step (\d+)", resumed)[0]), drawn)
        self.assertIn(re.findall(r"step \d+: variance.*", calm)[-1], resumed)

    def test_by_the_command(self) -> None:
        job = self.under_way("--state", "state")
        self.assertEnds(self.spawn(GRIDCAST, "stop", "--at-checkpoint", "state"))
        self.check_that_it_resumes(self.assertEnds(job, NOT_FINISHED))

    def test_by_a_schedulers_warning(self) -> None:
        job = self.under_way("--stop-signal", "USR1")
        job.signal(signal.SIGUSR1)
        self.check_that_it_resumes(self.assertEnds(job, NOT_FINISHED))

    def test_one_ranks_signal_stops_all_even_without_a_launcher(self) -> None:
        command = [self.built("examples/ocean_model"), "sea", 10**9, 8]
        job = self.ranks(command, "2x3", spares="column", stop_signal="USR2").start()
        job.must_say([0], "step 100:")
        job[4].signal(signal.SIGUSR2)
        codes = [job[process].exit_code() for process in range(6)]
        self.assertEqual(codes, 2 * [NOT_FINISHED, NOT_FINISHED, 0], job.output())
        self.check_that_it_resumes(job.output())

    def test_every_rank_has_the_time_to_exit(self) -> None:
        job = self.launch(
            *("--grid", "2x2", "--ranks-per-node", 2, "--restarts", 1, "--stop-signal", "USR1"),
            *("--checkpoints", "disk", "--checkpoint-folder", "saved"),
            *("--", self.program("stops_and_tidies_up")),
        )
        self.assertEqual(self.assertEnds(job, NOT_FINISHED).count("tidied up"), 8, job.output())

    def test_the_command_leaves_a_job_without_a_disk_running(self) -> None:
        job = self.under_way("--state", "state", "--checkpoints", "memory")
        refusal = self.spawn(GRIDCAST, "stop", "--at-checkpoint", "state")
        self.assertIn("keeps checkpoints on disk", self.assertEnds(refusal, 2))
        self.assertIsNone(job.exit_code(0))

    def test_a_save_that_cannot_stop_says_truly_which_checkpoint_stands(self) -> None:
        job = self.launch(
            *("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "saved"),
            *("--stop-signal", "USR1", "--", self.program("stops_on_a_lost_disk")),
        )
        output = self.assertEnds(job)
        self.assertEqual(output.count("confirmed 2, restored 2"), 2, output)
        self.assertEqual(len(re.findall(r"the next save: .*refused.*saved", output)), 2, output)


if __name__ == "__main__":
    main()
