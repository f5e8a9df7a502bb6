"""A named run finishes, is given up or is requeued only when its manual says so."""

import signal
from unittest import mock

import requeueing_test
from harness import GRIDCAST, main, unsanitized, wait_until
from machine_room import send
from steered_run import LACKS_MACHINES, SAVED, SteeredRun
from troubled_run import TroubledRun

# As the real one, it passes signals on.
SRUN_OF_ONE_TASK = """#!/bin/bash
while [[ $1 == --* ]]; do shift; done
export SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=1 SLURM_STEP_TASKS_PER_NODE=1 SLURM_PROCID=0 SLURM_LOCALID=0
exec "$@"
"""


class ARunBehindAScript(TroubledRun):
    def test_is_not_finished_by_an_attempt_that_nobody_joined(self) -> None:
        self.plan(3, "--", "sh", "-c", "./model | cat")
        model = self.folder / "model"
        model.symlink_to(self.program("steered"))
        self.under_way()
        confirmed = self.cut_power()
        model.unlink()
        self.start_all()
        self.machines[0].must_say("gridcast: run sea ")
        self.cut_power()
        model.symlink_to(self.program("steered"))
        self.assert_resumes(confirmed, unless="run sea has finished")

    def install_script(self, version: int, *machines: int) -> None:
        for at in machines:
            home = self.folder / f"home-{at}"
            home.mkdir(exist_ok=True)
            (home / "start.sh").write_text(f'ulimit -c 0; exec "$2"  # Version {version}.\n')
            self.entries[at] = ["env", "-C", home]

    def test_waits_for_a_machine_that_missed_its_upgrade(self) -> None:
        self.plan(3, "--attempts", 2, "--may-differ", "PWD", "--", "sh", "start.sh")
        self.install_script(1, 0, 1, 2)
        self.under_way()
        self.must_end(self.on(0, "stop", "--at-checkpoint"))
        for machine in self.machines.values():
            self.must_end(machine, SAVED)
        self.install_script(2, 0, 1)
        self.start_all()
        self.wait_for(lambda: "waiting, because this machine and" in self.output(), unless="was given up.*")
        self.install_script(2, 2)
        self.assert_goes_on(unless="was given up.*")

    def install_library(self, gain: int, *machines: int) -> None:
        self.install_script(1, *machines)
        for at in machines:
            (self.folder / f"home-{at}/start.sh").write_text('LD_PRELOAD=./physics.so exec "$2"\n')
            (self.folder / f"home-{at}/physics.so").write_bytes(self.program(f"libgain_{gain}.so").read_bytes())

    # journal/bugs/missed-upgrade-of-a-script-ends-a-run.md
    @unsanitized
    def test_waits_for_a_machine_that_missed_the_upgrade_of_a_library(self) -> None:
        self.plan(3, "--attempts", 2, "--may-differ", "PWD", "--", "sh", "start.sh")
        self.install_library(1, 0, 1, 2)
        self.under_way()
        self.cut_power()
        self.install_library(7, 0, 1)
        self.start_all()
        wait_until(lambda: "waiting, because this machine and" in self.output() or "was given up" in self.output(),
                   "the run's fate")
        self.assertNotIn("was given up", self.output())
        self.install_library(7, 2)
        self.assertTrue(self.goes_on(), self.output())

    @unsanitized
    def test_goes_on_without_a_machine_that_missed_the_upgrade_of_a_library(self) -> None:
        self.plan(3, "--spares", 1, "--may-differ", "PWD", "--", "sh", "start.sh")
        self.install_library(1, 0, 1, 2)
        self.under_way()
        self.cut_power()
        self.install_library(7, 1, 2)
        self.start_all()
        self.assertTrue(self.machines[1].says("] confirmed"), self.output())


class TheFinishOfANamedRun(TroubledRun):
    def finish_but_for_rank_0(self) -> None:
        lingers = '"$1" || exit; while [ -e "$TMPDIR.lingers" ]; do sleep 0.05; done; echo exits'
        self.plan(3, "--spares", 1, "--patience", "20s", "--", "sh", "-c", lingers)
        self.under_way()
        self.steer("tmp-0.lingers")
        self.steer("no-finish")  # Then the run has finished only once rank 0 has exited.
        self.steer("finish")
        for at in 1, 2:
            self.machines[at].must_say("exits")

        def first_machine_has_heard() -> bool:
            status = self.on(0, "status")
            status.exit_code()
            return "waits only for this machine" in status.output()

        wait_until(first_machine_has_heard, "the first machine to hear that the others have finished")

    def test_does_not_wait_for_a_stopped_process_that_was_replaced(self) -> None:
        self.plan(3, "--spares", 2, columns=2)
        self.under_way()
        send([self.process_of(2)], signal.SIGSTOP)
        self.machines[2].must_say("[2] restored")
        self.must_go_on()
        self.steer("finish")
        self.wait_for(lambda: self.output().count("run sea has finished") == 3, unless="leaves its attempt.*")
        self.assert_all_end(0)

    def test_gives_0_only_once_most_disks_have_it(self) -> None:
        self.finish_but_for_rank_0()
        self.cut_power(1, 2)
        self.allow("tmp-0.lingers")
        self.machines[0].must_say("too few disks have recorded that")
        self.must_end(self.machines[0], LACKS_MACHINES)
        if self.start(0).exit_code() == LACKS_MACHINES:
            return
        self.must_end(self.machines[0])
        returned = [self.start(at) for at in (1, 2)]
        self.wait_for(lambda: all(it.exit_code(0) is not None for it in returned), unless="attempt . of run sea begins")

    def test_reaches_a_machine_that_was_away_as_its_rank_exited(self) -> None:
        self.finish_but_for_rank_0()
        self.machines[0].signal(signal.SIGSTOP)
        self.allow("tmp-0.lingers")
        for at in 1, 2:
            self.must_end(self.machines[at])
        self.machines[0].signal(signal.SIGCONT)
        self.assert_all_end(0, 0)


class ASlurmJobThatOwesAStop(SteeredRun):
    submit = requeueing_test.ASlurmJob.submit
    was_requeued = requeueing_test.ASlurmJob.was_requeued

    def test_is_not_requeued_after_the_warning(self) -> None:
        with mock.patch.object(requeueing_test, "SRUN", SRUN_OF_ONE_TASK):
            self.submit(1)
        self.stop_saving()
        stop = self.spawn(GRIDCAST, "stop", "--at-checkpoint")
        stop.must_say("in its next blocking save")
        self.job.signal(signal.SIGUSR1)
        self.allow("no-saves")
        was_requeued = self.was_requeued()
        self.assertFalse(was_requeued and stop.exit_code() == 0, "the stop has succeeded, and the job is requeued")


if __name__ == "__main__":
    main()
