"""MPI programs that `gridcast run`, `create` and `resume` start themselves, with --mpi."""
import contextlib
import functools
import operator
import os
import re
import shutil
import select
import signal
import sys
from collections.abc import Iterable
from pathlib import Path

from harness import GRIDCAST, PATIENCE, SOURCE, JobTest, Process, main, unsanitized, wait_until, within

UNSAVED, SAVED = 74, 75
# The newest step of which all four ranks have a file.
PREPARE = ("ls | sed -n 's/^restart-\\(.*\\)-.*/\\1/p' | sort -n | uniq -c"
           " | awk '$1 == 4 { step = $2 } END { print step + 0 }' | tee start")


def bits(steps: int, ranks: int) -> str:
    states = list(range(ranks))
    for _ in range(steps):
        states = [(state * 6364136223846793005 + states[rank - 1] + rank) % 2**64 for rank, state in enumerate(states)]
    return f"step {steps} has the bits {functools.reduce(operator.xor, states)}\n"


@unsanitized
class MpiTest(JobTest):
    def setUp(self) -> None:
        super().setUp()
        self.model = self.built("tests/restarting_model_openmpi")

    def end_at(self, step: int) -> None:
        (self.folder / "next-end").write_text(str(step))
        (self.folder / "next-end").rename(self.folder / "end")

    def beside_slurm(self, *words: object) -> Process:
        if self.spawn("sh", "-c", "command -v slurmctld && unshare --net --pid --fork true").exit_code() != 0:
            self.skipTest("it needs root, and the packages in the group `slurm`")
        return self.spawn(SOURCE / "tests/launch/private-slurm", *words)


class AnMpiJob(MpiTest):
    def test_has_ranks_on_spares_and_sends_messages_through_an_idle_one(self) -> None:
        self.end_at(5)
        job = self.launch("--mpi", "openmpi", "--grid", "1x5", "--wrap", "false", "--spares", "2,3", "--dead", "4",
                          "--ranks-per-node", 2, "--", self.model)
        self.assertIn(bits(5, 6), self.assertEnds(job))
        self.assertIn("[5] rank 5 of 6 begins", job.output())
        job = self.launch("--mpi", "openmpi", "--grid", "1x3", "--wrap", "false", "--spares", "1,", "--", self.model)
        self.assertIn(bits(5, 2), self.assertEnds(job))

    def test_is_one_job_on_several_machines(self) -> None:
        self.end_at(5)
        jobs = [self.launch("--mpi", "openmpi", "--grid", "3x2", "--spares", "row", *self.cluster(machine, 3),
                            "--", self.model) for machine in range(3)]
        self.assertIn(bits(5, 4), "".join(map(self.assertEnds, jobs)))

    def test_is_one_job_under_slurm(self) -> None:
        self.end_at(5)
        job = self.beside_slurm("srun", "--nodes", 2, GRIDCAST, "run", "--mpi", "openmpi",
                                "--grid", "2x2", "--key-file", self.key, "--", self.model)
        self.assertIn(bits(5, 4), self.assertEnds(job))

    def test_ends_with_any_rank_that_fails_and_says_how(self) -> None:
        for how, code, story in (("abort", 7, "called MPI_Abort(7)"), ("crash", 142, "was ended by SIGALRM"),
                                 ("quit", 1, "exited without calling MPI_Finalize")):
            job = self.launch("--mpi", "openmpi", "--grid", "1x3", "--spares", 1, "--", self.model, how)
            self.assertIn(f"the job was ended, because rank 1 {story}", self.assertEnds(job, code))

    def test_fails_if_its_program_is_of_another_mpi(self) -> None:
        job = self.launch("--mpi", "mpich", "--grid", "1x2", "--", "true")
        self.assertIn("exited without calling mpich's MPI_Init", self.assertEnds(job, 1))

    def test_ends_when_a_machine_is_lost(self) -> None:
        jobs = [self.launch("--mpi", "openmpi", "--grid", "3x1", *self.cluster(machine, 3), "--", self.model)
                for machine in range(3)]
        self.assertTrue(within(PATIENCE, (self.folder / "restart-10-2").exists))
        jobs.pop().end()
        for job in jobs:
            self.assertIn("was lost", self.assertEnds(job, 69))

    def test_is_refused_what_it_could_not_keep(self) -> None:
        for flags, why in ((("--restarts", 1), "make it a named run"), (("--dead", 1), "needs a spare")):
            self.assertIn(why, self.assertEnds(self.launch("--mpi", "openmpi", *flags, "--grid", "2x2", "true"), 2))

    def test_of_two_programs_as_mpirun_takes_them_is_refused(self) -> None:
        job = self.launch("--mpi", "openmpi", "--grid", "1x2", "--", self.model, ":", self.model)
        self.assertIn("--mpi starts one program", self.assertEnds(job, 2))
        self.assertNotIn("begins", job.output())

    def test_keeps_its_idle_nodes_until_its_ranks_have_saved_on_a_signal_to_all_launchers(self) -> None:
        jobs = [self.launch("--mpi", "openmpi", "--grid", "1x3", "--wrap", "false", "--spares", "1,", "--grace-period",
                            f"{PATIENCE}s", *self.cluster(machine, 3), "--", self.model, "slow")
                for machine in range(3)]
        self.assertTrue(within(PATIENCE, (self.folder / "restart-10-1").exists))
        for job in reversed(jobs):
            job.signal(signal.SIGTERM)
        self.assertNotIn(None, [job.exit_code() for job in jobs])
        self.assertEqual("".join(job.output() for job in jobs).count("has had its signal"), 2)

    def test_that_lacks_the_flag_is_warned_of(self) -> None:
        job = self.launch("--grid", "1x2", "--", self.model)
        self.assertTrue(job.says("For one job, add --mpi"))

    def test_prints_what_a_rank_logs_by_pmix_as_open_mpi_5_does(self) -> None:
        rank = """if True:
            import ctypes
            pmix, entry, string = ctypes.CDLL("libpmix.so.2"), ctypes.create_string_buffer(4096), 3
            pmix.PMIx_Init(None, None, 0)
            pmix.PMIx_Info_load(entry, b"pmix.log.stderr", b"a last word", string)
            pmix.PMIx_Log(entry, 1, None, 0)
            pmix.PMIx_Abort(5, b"", None, 0)"""
        job = self.launch("--mpi", "openmpi", "--grid", "1x1", "--", sys.executable, "-c", rank)
        self.assertIn("gridcast: PMIx: a last word", self.assertEnds(job, 5))

    def test_for_mpich_has_finished_if_its_ranks_have_left_without_telling_pmi(self) -> None:
        """MPICH 5 does so if an exit handler calls MPI_Finalize. A native program stands in for its provider."""
        rank = 'echo "cmd=init pmi_version=1" >&"$PMI_FD"; read -r _ <&"$PMI_FD"; exec env -u LD_PRELOAD "$0"'
        self.assertEnds(self.launch("--mpi", "mpich", "--grid", "1x2", "--", "bash", "-c", rank,
                                    self.built("examples/sum_c")))

    def test_for_mpich_trades_values_between_machines_by_pmi(self) -> None:
        """Debian's MPICH cannot use a provider, so this rank speaks the protocol itself."""
        rank = """
            ask() { echo "cmd=$1" >&"$PMI_FD"; read -r answer <&"$PMI_FD"; echo "$answer"; }
            ask 'init pmi_version=1 pmi_subversion=1'
            for round in 1 2; do
              ask "put kvsname=job key=$round-$PMI_RANK value=from=$PMI_RANK"
              ask barrier_in
              ask "get kvsname=job key=$round-$(((PMI_RANK + 2) % PMI_SIZE))"
            done
            ask finalize"""
        jobs = [self.launch("--mpi", "mpich", "--grid", "2x2", *self.cluster(machine, 2), "--", "bash", "-c", rank)
                for machine in range(2)]
        output = "".join(map(self.assertEnds, jobs))
        for number in range(4):
            self.assertEqual(output.count(f"[{number}] cmd=get_result rc=0 value=from={(number + 2) % 4}\n"), 2, output)


class ANamedMpiRun(MpiTest):
    """It has four ranks. Each row of the grid is a machine."""

    def create(self, machines: int, *flags: object, prepare: str = PREPARE, words: Iterable[str] = ()) -> None:
        self.machines = machines
        self.running: dict[int, Process] = {}
        self.all: list[Process] = []
        self.flags = ("--mpi", "openmpi", "--prepare", prepare, "--grid", f"{max(machines, 2)}x2", *flags,
                      "--", self.model, *words)
        self.assertEnds(self.command("create", 0))

    def command(self, verb: str, machine: int, *flags: object, **variables: str) -> Process:
        hosts = self.cluster(machine, self.machines) if self.machines > 1 else []
        return self.spawn(GRIDCAST, verb, "--job-name", "sea", "--checkpoint-folder", "record",
                          "--state", f"state-{machine}", *hosts, *flags, *self.flags, variables=variables)

    def resume(self, machines: Iterable[int]) -> None:
        for machine in machines:
            self.running[machine] = self.command("resume", machine)
            self.all.append(self.running[machine])

    def output(self) -> str:
        return "".join(process.output() for process in self.all)

    def newest_step(self) -> int:
        return max((int(file.name.split("-")[1]) for file in self.folder.glob("restart-*")), default=0)

    def assert_gains_steps(self) -> None:
        known = self.newest_step()
        self.assertTrue(within(PATIENCE, lambda: self.newest_step() > known + 20), self.output())

    def assert_finishes_with_the_same_bits(self) -> None:
        self.end_at(0)
        for process in self.running.values():
            self.assertIn("run sea has finished", self.assertEnds(process))
        for line, step in re.findall(r"(step (\d+) has the bits \d+\n)", self.output()) or [("none", 0)]:
            self.assertEqual(line, bits(int(step), 4))

    def kill_a_rank(self, by: int = signal.SIGKILL) -> None:
        launcher = self.running[0].pid
        for child in Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split():
            if Path(f"/proc/{child}/comm").read_text().startswith("restarting"):
                return os.kill(int(child), by)
        self.fail("it has no rank")

    def test_outlives_more_killed_ranks_than_it_has_attempts_while_it_gains_steps(self) -> None:
        self.create(1, "--attempts", 1)
        self.resume([0])
        for _ in range(5):
            self.assert_gains_steps()
            self.kill_a_rank()
        self.assert_finishes_with_the_same_bits()
        self.assertNotIn("in vain", self.output())

    def test_goes_on_with_spares_in_place_of_a_machine_and_after_a_power_cut(self) -> None:
        self.create(3, "--spares", "row")
        self.resume(range(3))
        self.assert_gains_steps()
        self.running.pop(0).end()
        self.assertTrue(self.running[2].says("rank 0 of 4 begins from"), self.output())
        self.assertRegex(self.running[2].output(), r"attempt \d+ begins from step [1-9]")
        self.assert_gains_steps()
        for process in self.running.values():
            process.end()
        self.resume(range(3))
        self.assert_gains_steps()
        self.assert_finishes_with_the_same_bits()

    def test_does_not_go_back_into_an_attempt_that_a_frozen_machine_offers_when_it_wakes(self) -> None:
        self.create(3, "--spares", "row")
        self.resume(range(3))
        self.assert_gains_steps()
        attempt = re.findall(r"attempt (\d+) begins from", self.output())[-1]
        launcher = self.running[1].pid
        frozen = [launcher, *map(int, Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split())]
        for process in frozen:
            os.kill(process, signal.SIGSTOP)
        have_left = all(self.running[machine].says("leaves its attempt") for machine in (0, 2))
        for process in reversed(frozen):
            os.kill(process, signal.SIGCONT)
        self.assertTrue(have_left, self.output())
        self.assert_gains_steps()
        self.assertNotIn(f"joins attempt {attempt} ", self.output())
        self.assert_finishes_with_the_same_bits()

    def test_has_no_process_of_a_frozen_machines_ranks_left_when_its_next_attempt_begins(self) -> None:
        self.model, model = Path("sh"), self.model
        self.create(3, "--spares", "row", words=["-c", 'setsid "$0"; :', str(model)])
        self.resume(range(3))
        for _ in range(4):  # The launcher looks for new process groups twice a second.
            self.assert_gains_steps()
        frozen = [self.running[1].popen.pid]
        for process in frozen:
            frozen += map(int, Path(f"/proc/{process}/task/{process}/children").read_text().split())
        ranks = [os.pidfd_open(it) for it in frozen
                 if Path(f"/proc/{it}/comm").read_text().startswith(("sh\n", "restarting"))]
        for process in frozen:
            os.kill(process, signal.SIGSTOP)
        has_begun = self.running[2].says("rank 2 of 4 begins from")
        ended = select.select(ranks, [], [], 0)[0]
        for process in reversed(frozen):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, signal.SIGCONT)
        self.assertTrue(has_begun, self.output())
        self.assertEqual((len(ranks), len(ended)), (4, 4))
        self.assert_gains_steps()
        self.assert_finishes_with_the_same_bits()

    def test_goes_on_with_a_standby(self) -> None:
        self.create(2, "--standby", f"{self.network}.3")
        self.resume(range(3))
        self.assert_gains_steps()
        self.running.pop(1).end()
        self.assertTrue(self.running[2].says("rank 2 of 4 begins from"), self.output())
        self.assert_gains_steps()
        self.assert_finishes_with_the_same_bits()

    def test_gives_the_model_its_stop_signal_and_is_resumed_from_what_that_saves(self) -> None:
        self.create(2, "--stop-signal", "USR1", "--grace-period", f"{PATIENCE}s")
        for stop in (lambda: self.running[1].signal(signal.SIGUSR1),
                     lambda: self.assertEnds(self.spawn(GRIDCAST, "stop", "--at-checkpoint", "state-0"))):
            step = self.newest_step()
            self.resume(range(2))
            self.assertTrue(self.running[0].says(f"begins from step {step}\n"), self.output())
            self.assert_gains_steps()
            stop()
            for process in self.running.values():
                output = self.assertEnds(process, SAVED)
                self.assertIn(f"has had its signal at {self.newest_step()}\n", output)
        self.resume(range(2))
        self.assert_finishes_with_the_same_bits()

    def test_keeps_its_idle_nodes_until_its_ranks_have_saved_at_a_stop(self) -> None:
        self.create(3, "--wrap", "false", "--spares", "2,3", "--grace-period", f"{PATIENCE}s", words=["slow"])
        self.resume(range(3))
        self.assert_gains_steps()
        self.assertEnds(self.spawn(GRIDCAST, "stop", "--at-checkpoint", "state-1"))
        for process in self.running.values():
            self.assertEnds(process, SAVED)
        self.assertEqual(self.output().count(f"has had its signal at {self.newest_step()}\n"), 4, self.output())

    def test_takes_nothing_from_a_launcher_of_an_earlier_run_of_its_name(self) -> None:
        self.create(3, "--spares", "row", "--attempts", 2, prepare=f"test ! -e refuse && {{ {PREPARE}; }}")
        self.resume(range(3))
        self.assert_gains_steps()
        self.kill_a_rank()  # The leftover's attempt is then newer than any of the new run's.
        self.running[0].must_say("attempt 2 begins from")
        self.assert_gains_steps()
        for machine in 0, 1:
            self.running[machine].end()
        leftover = self.running[2]
        wait_until(lambda: "have not come" in leftover.output().split("attempt 2 of")[-1], "it to wait for the others")
        leftover.signal(signal.SIGSTOP)
        shutil.rmtree(self.folder / "record")
        (self.folder / "refuse").touch()
        (elsewhere := self.folder / "elsewhere").mkdir()  # On its own machine, `create` would not see the leftover.
        self.assertEnds(self.command("create", 0, TMPDIR=str(elsewhere)))
        self.resume([0, 1])
        leftover.signal(signal.SIGCONT)
        self.assertIn("has been created anew", self.assertEnds(leftover, 2))
        self.resume([2])
        for process in self.running.values():
            self.assertNotIn("begins from", self.assertEnds(process, 1))

    def assert_stops_unsaved(self, why: str) -> None:
        self.resume(range(2))
        self.assert_gains_steps()
        self.assertEnds(self.spawn(GRIDCAST, "stop", "--at-checkpoint", "state-0"))
        for process in self.running.values():
            self.assertIn(f"may not have saved: {why}", self.assertEnds(process, UNSAVED))

    def test_does_not_give_75_if_its_stop_signal_kills_the_model(self) -> None:
        self.create(2, "--stop-signal", "USR2")
        self.assert_stops_unsaved("a rank ended with code")
        self.resume(range(2))
        self.assert_finishes_with_the_same_bits()

    def test_does_not_give_75_if_the_model_is_too_slow_to_save(self) -> None:
        self.create(2, "--grace-period", "500ms", words=["slow"])
        self.assert_stops_unsaved("a rank ended with code 137")

    def test_saves_on_slurms_warning_and_goes_on_once_it_is_requeued(self) -> None:
        self.create(1)
        # Slurm kills a job that starts again in the same second, and by itself would hold it back for minutes.
        script = """
            job=$(sbatch --parsable --output log --nodes 2 "$@")
            is_queued() { sleep 0.5; [ -n "$(squeue -h)" ]; }
            while is_queued && [ ! -e restart-20-0 ]; do :; done
            scancel --batch --signal=USR1 $job
            while is_queued && [ -z "$(squeue -h --states PENDING)" ]; do :; done
            echo 0 > end
            sleep 2
            scontrol update job $job StartTime=now
            while is_queued; do :; done
            cat log"""
        slurm = self.beside_slurm("sh", "-c", script, "sh", SOURCE / "tools/gridcast-resume.sbatch", GRIDCAST, "resume",
                                  "--job-name", "sea", "--checkpoint-folder", "record", *self.flags)
        first, _, second = self.assertEnds(slurm).partition("requeueing job")
        self.assertEqual(len(steps := re.findall(r"has had its signal at (\d+)", first)), 4, first)
        self.assertIn(bits(int(steps[0]) + 1, 4), second)
        self.assertIn("run sea has finished", second)

    def test_without_a_prepare_counts_its_failures_and_not_its_stops(self) -> None:
        self.create(1, "--attempts", 2, prepare="")
        for _ in range(2):
            self.resume([0])
            self.running[0].must_say("rank 0 of 4 begins")
            self.assertEnds(self.spawn(GRIDCAST, "stop", "--at-checkpoint", "state-0"))
            self.assertEnds(self.running[0], SAVED)
        self.resume([0])
        self.running[0].must_say("rank 0 of 4 begins")
        self.kill_a_rank(signal.SIGALRM)
        self.running[0].must_say("leaves its attempt")
        self.assert_finishes_with_the_same_bits()

    def test_without_a_prepare_is_given_up_if_it_keeps_failing(self) -> None:
        self.create(1, "--attempts", 2, prepare="", words=["abort"])
        output = self.assertEnds(self.command("resume", 0), 1)
        self.assertIn("2 attempts in a row have failed", output)
        self.assertEqual(output.count("rank 1 of 4 begins"), 2)

    def test_is_given_up_if_its_attempts_gain_no_step(self) -> None:
        self.create(1, "--attempts", 2, words=["abort"])
        output = self.assertEnds(self.command("resume", 0), 1)
        self.assertIn("2 attempts in a row gained no step", output)
        self.assertEqual(output.count("rank 1 of 4 begins"), 2)

    def test_has_not_finished_until_the_check_that_its_prepare_names_succeeds(self) -> None:
        self.end_at(15)
        self.create(2, "--attempts", 1, prepare=f"echo 'check the end with: test -e restart-20-0'; {PREPARE}")
        for code, news in ((1, "rank 0 exited with code 0, but the model has not made its last step"),
                           (0, "run sea has finished")):
            self.resume(range(2))
            for process in self.running.values():
                self.assertIn(news, self.assertEnds(process, code))
            self.end_at(20)

    def test_has_not_finished_if_it_is_stopped_during_that_check(self) -> None:
        self.end_at(5)
        self.create(1, prepare=f"echo 'check the end with: test -e ok || (echo checks; sleep 600)'; {PREPARE}")
        self.resume([0])
        self.running[0].must_say("[prepare] checks")
        self.assertEnds(self.spawn(GRIDCAST, "stop", "--at-checkpoint", "state-0"))
        self.assertEnds(self.running[0], SAVED)
        (self.folder / "ok").touch()
        self.assertIn("begins from step 0", self.assertEnds(self.command("resume", 0)))

    def test_starts_no_rank_if_its_prepare_fails_or_prints_no_step(self) -> None:
        self.create(2, "--attempts", 2, prepare="test -e tried && echo ready || { touch tried; exit 3; }")
        self.resume(range(2))
        for process in self.running.values():
            output = self.assertEnds(process, 1)
            self.assertIn("the command of --prepare exited with code 3", output)
            self.assertIn("did not print the number of a step", output)
            self.assertNotIn("begins from", output)

    def test_leaves_no_process_of_its_prepare_when_its_launcher_is_killed(self) -> None:
        self.create(1, prepare="mkfifo alive; sh -c 'echo begun; while [ -p alive ]; do sleep 0.1; done' 3<> alive; :")
        self.resume([0])
        self.running[0].must_say("[prepare] begun")
        self.running[0].signal(signal.SIGKILL)

        def has_ended() -> bool:
            with open(os.open(self.folder / "alive", os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as pipe:
                return pipe.read(1) == b""  # It has no writer.

        self.assertTrue(within(PATIENCE, has_ended))

    def test_with_spares_is_refused_a_second_mpi_program_in_its_script(self) -> None:
        self.end_at(5)
        self.model, model = Path("sh"), self.model
        self.create(3, "--spares", "row", "--attempts", 1, words=["-c", '"$0" && "$0" abort', str(model)])
        self.resume(range(3))
        for process in self.running.values():
            self.assertIn("a job with spares can run only one MPI program", self.assertEnds(process, 1))

    def test_is_not_resumed_without_its_prepare(self) -> None:
        self.create(1)
        self.flags = self.flags[:2] + self.flags[4:]
        self.assertIn("created with another command", self.assertEnds(self.command("resume", 0), 2))


if __name__ == "__main__":
    main()
