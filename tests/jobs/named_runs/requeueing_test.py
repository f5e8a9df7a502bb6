"""When tools/gridcast-resume.sbatch requeues its job. Two scripts stand in for Slurm, so that these run anywhere."""

import os
import re
import signal
from pathlib import Path

from harness import GRIDCAST, SOURCE, JobTest, main, wait_until
from steered_run import SteeredRun

# As the real one, it gives the highest of its tasks' codes.
SRUN = """#!/bin/bash
while [[ $1 == --* ]]; do shift; done
export SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=$TASKS SLURM_STEP_TASKS_PER_NODE=$TASKS
for ((task = 0; task < TASKS; ++task)); do
  SLURM_PROCID=$task SLURM_LOCALID=$task "$@" &
  tasks+=($!)
done
highest=0
for task in "${tasks[@]}"; do
  wait $task
  highest=$(($? > highest ? $? : highest))
done
exit $highest
"""
SCONTROL = """#!/bin/sh
echo "scontrol was told to $*"
"""


class ASlurmJob(SteeredRun):
    def submit(self, tasks: int, *flags: object) -> None:
        commands = self.folder / "commands"
        commands.mkdir()
        for name, script in ("srun", SRUN), ("scontrol", SCONTROL):
            (commands / name).write_text(script)
            (commands / name).chmod(0o700)
        words = ("--job-name", "sea", "--checkpoint-folder", "disk", "--grid", f"{tasks}x1", "--port", self.port,
                 *flags, "--", self.program("steered"))
        self.must_end(self.spawn(GRIDCAST, "create", *words))
        variables = {"PATH": f"{commands}:{os.environ['PATH']}", "TASKS": str(tasks), "SLURM_JOB_ID": "7",
                     "SLURM_STEP_NODELIST": self.host(0)}
        self.job = self.spawn("bash", SOURCE / "tools/gridcast-resume.sbatch", GRIDCAST, "resume", *words,
                              variables=variables)
        self.machines = {0: self.job}
        self.job.must_say("confirmed 2")

    def signal_launcher_of(self, rank: int, number: signal.Signals) -> None:
        status = Path(f"/proc/{self.process_of(rank)}/status").read_text()
        os.kill(int(re.findall(r"PPid:\s*(\d+)", status)[0]), number)

    def was_requeued(self) -> bool:
        wait_until(lambda: self.job.exit_code(0) is not None, "the job's end")
        return "scontrol was told to requeue 7" in self.output()

    def test_is_requeued_after_a_machine_has_shut_down(self) -> None:
        self.submit(2, "--patience", "20s")
        self.signal_launcher_of(0, signal.SIGTERM)
        self.assertTrue(self.was_requeued(), self.output())

    def test_that_has_lost_a_machine_is_not_requeued_after_a_stop_at_a_checkpoint(self) -> None:
        self.submit(4, "--spares", 1)
        self.signal_launcher_of(1, signal.SIGKILL)
        wait_until(lambda: self.output().count("[1] restored") > 1, "the takeover")
        self.spawn(GRIDCAST, "stop", "--at-checkpoint")
        self.job.must_say("it has saved to disk")
        self.assertFalse(self.was_requeued(), self.output())

    def test_is_requeued_after_all_its_machines_have_shut_down(self) -> None:
        self.submit(2)
        for rank in 0, 1:
            self.signal_launcher_of(rank, signal.SIGTERM)
        self.assertTrue(self.was_requeued(), self.output())

    def test_that_has_lost_a_machine_gives_0_once_it_has_finished(self) -> None:
        self.submit(4, "--spares", 1)
        self.signal_launcher_of(1, signal.SIGKILL)
        wait_until(lambda: self.output().count("[1] restored") > 1, "the takeover")
        self.steer("finish")
        self.assertFalse(self.was_requeued(), self.output())
        self.assertEnds(self.job)

    def test_is_not_requeued_after_a_stop_for_good(self) -> None:
        self.submit(2)
        self.spawn(GRIDCAST, "stop")
        self.assertFalse(self.was_requeued(), self.output())
        self.assertEnds(self.job, 143)


class TheVerdictsOfASlurmJob(JobTest):
    def is_requeued_after(self, *verdicts: str) -> bool:
        """Launchers have left these, a day apart."""
        (self.folder / "srun").write_text('#!/bin/sh\ncd "$GRIDCAST_VERDICTS"\n' + "".join(
            f"touch -d '{len(verdicts) - at} days ago' {verdict}\n" for at, verdict in enumerate(verdicts)))
        (self.folder / "scontrol").write_text(SCONTROL)
        for command in "srun", "scontrol":
            (self.folder / command).chmod(0o700)
        job = self.spawn("bash", SOURCE / "tools/gridcast-resume.sbatch",
                         variables={"PATH": f"{self.folder}:{os.environ['PATH']}", "SLURM_JOB_ID": "7"})
        return job.exit_code() == 75 and "scontrol was told to requeue 7" in job.output()

    def test_a_machine_that_gave_up_early_does_not_stop_a_later_requeue(self) -> None:
        self.assertTrue(self.is_requeued_after("1", "69"))

    def test_a_machine_that_was_cut_off_does_not_requeue_a_run_that_has_failed(self) -> None:
        self.assertFalse(self.is_requeued_after("69", "1"))
        self.assertFalse(self.is_requeued_after("finished", "1", "69"))


if __name__ == "__main__":
    main()
