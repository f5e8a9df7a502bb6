"""A process founds a run or names one, and each join() is a stage of its own."""
import os
import re
import shutil
import signal
from collections.abc import Callable

from harness import GRIDCAST, PATIENCE, JobTest, Process, Ranks, main, wait_until, within

NEXT_JOB = {"INPUT": "100"}


class ALostMachine(JobTest):
    def on(self, machine: int, *flags: str, **options: object) -> Process:
        return self.launch("--grid", "3x1", "--evict-silent=false", *self.cluster(machine, 3),
                           "--state", f"state {machine}", *flags, "--",
                           "sh", "-c", "exec \"$0\" # it's quoted", self.program("sums_its_input"), **options)

    def setUp(self) -> None:
        super().setUp()
        *self.others, lost = map(self.on, range(3))
        for launcher in *self.others, lost:
            launcher.must_say("] joined")
        lost.signal(signal.SIGINT)
        lost.exit_code()

    def assertFinishes(self, back: Process) -> None:
        self.assertTrue(back.says("] joined"), back.output())
        (self.folder / "enough").touch()
        for launcher in *self.others, back:
            self.assertIn("the sum is 3\n", self.assertEnds(launcher))

    def test_returns_by_the_line_that_status_and_the_other_launchers_print(self) -> None:
        line = re.compile(rf"run this on {self.network}.3: (.*)\n")
        self.assertTrue(within(PATIENCE, lambda: line.search(self.others[0].output())), self.others[0].output())
        (told,) = line.findall(self.others[0].output())
        status = self.spawn(GRIDCAST, "status", "state 1", "--patience", "3s")
        self.assertEqual(line.findall(self.assertEnds(status)), [told])
        self.assertFinishes(self.spawn("sh", "-c", told))

    def test_is_kept_out_with_the_plain_command_which_leaves_the_runs_name_in_its_state_folder(self) -> None:
        new = self.on(2, variables=NEXT_JOB)
        wait_until(lambda: "--rejoin" in new.output() or "] joined" in new.output(), "an answer")
        self.assertNotIn("] joined", new.output())
        run = (self.folder / "state 2/run").read_text()
        self.assertIn(f"--rejoin {run.strip()}", new.output())
        new.end()
        self.assertFinishes(self.on(2, "--rejoin", run))

    def test_whose_script_has_gone_on_waits_beyond_its_usual_patience_for_the_others_to_follow(self) -> None:
        """If it gave up, they would found their next job with the one after that."""
        ahead = self.on(2, variables=NEXT_JOB)
        ahead.must_say("is of an earlier run")
        self.assertIsNone(ahead.exit_code(122), ahead.output())
        (self.folder / "enough").touch()
        for launcher in self.others:
            self.assertIn("the sum is 2\n", self.assertEnds(launcher, 1))
        for launcher in ahead, self.on(0, variables=NEXT_JOB), self.on(1, variables=NEXT_JOB):
            self.assertIn("the sum is 300\n", self.assertEnds(launcher))

    def test_is_refused_if_it_names_another_run_or_none(self) -> None:
        for name, why in (("0123456789abcdef", "the other machines are of run"),
                          ("latest", "names no run"), ("", "names no run")):
            self.assertIn(why, self.assertEnds(self.on(2, "--rejoin", name), 2))

    def test_founds_nothing_with_others_that_all_name_a_run_that_is_over(self) -> None:
        rejoin = self.rejoin()
        for launcher in self.others:
            launcher.end()
        for launcher in [self.on(machine, *rejoin, "--patience", "3s") for machine in range(3)]:
            self.assertIn("nothing was started, because no launcher of run", self.assertEnds(launcher, 1))
        self.assertIn("cannot rejoin", self.assertEnds(self.launch(*rejoin, "--", "true"), 2))


class Founders(JobTest):
    def setUp(self) -> None:
        super().setUp()
        (self.folder / "enough").touch()

    def test_need_equal_commands_unless_all_say_that_they_differ(self) -> None:
        for differ, code in (("off", "off"), 2), (("on", "off"), 2), (("on", "on"), 0):
            launchers = [self.launch("--grid", "2x1", *self.cluster(machine, 2),
                                     f"--programs-differ={differ[machine]}", "--",
                                     self.program("sums_its_input"), machine) for machine in range(2)]
            for launcher in launchers:
                self.assertIn("add --programs-differ" if code else "the sum is 2", self.assertEnds(launcher, code))

    def test_give_up_if_one_is_killed_and_its_script_goes_on_to_the_next_job(self) -> None:
        def on(machine: int, **options: object) -> Process:
            return self.launch("--grid", "3x1", *self.cluster(machine, 3), "--",
                               self.program("sums_its_input"), **options)

        waits, killed = on(0), on(1)
        waits.must_say(f"have not come yet: {self.network}.3.")
        killed.end()
        second = on(1, variables=NEXT_JOB)
        self.assertIn("nothing was started, because the launcher on", self.assertEnds(waits, 1))
        for launcher in on(0, variables=NEXT_JOB), on(2, variables=NEXT_JOB), second:
            self.assertIn("the sum is 300\n", self.assertEnds(launcher))

    def two_jobs(self, start: Callable[[int, int], Process]) -> None:
        """Each job's first launcher is on another machine, and waits before the rest come."""
        early = {1: start(1, 0), 100: start(100, 1)}
        for launcher in early.values():
            launcher.says("waiting")
        late = {1: start(1, 1), 100: start(100, 0)}
        for value, launcher in *early.items(), *late.items():
            self.assertIn(f"the sum is {4 * value}\n", self.assertEnds(launcher))

    def test_of_two_named_jobs_on_the_same_hosts_both_run(self) -> None:
        self.two_jobs(lambda value, machine: self.launch(
            "--grid", "2x2", "--hosts", f"{self.network}.[1-2]", "--machine", machine, "--key-file", self.key,
            "--job-name", f"member-{value}", "--", self.program("sums_its_input"), variables={"INPUT": str(value)}))

    def slurm_task(self, step: int, task: int, *flags: object) -> Process:
        variables = {"SLURM_JOB_ID": 7, "SLURM_STEP_ID": step, "SLURM_STEP_NUM_TASKS": 2, "SLURM_PROCID": task,
                     "SLURM_LOCALID": 0, "SLURM_STEP_NODELIST": f"{self.network}.[1-2]", "INPUT": step}
        return self.launch("--grid", "2x2", "--key-file", self.key, *flags, "--", self.program("sums_its_input"),
                           variables={name: str(value) for name, value in variables.items()})

    def test_of_two_slurm_steps_on_the_same_hosts_both_run(self) -> None:
        self.two_jobs(self.slurm_task)

    def test_of_two_slurm_steps_that_were_given_one_port_start_nothing(self) -> None:
        tasks = self.slurm_task(1, 0, "--port", self.port), self.slurm_task(100, 1, "--port", self.port)
        for task in tasks:
            self.assertTrue(task.says("is of another job of mpirun or srun"), task.output())

    def check_two_mpiruns(self, *mpirun: str) -> None:
        if not shutil.which(mpirun[0]):
            self.skipTest(f"it needs {mpirun[0]}")
        late = '[ "$OMPI_COMM_WORLD_RANK$PMI_RANK" = $0 ] && sleep 1; exec "$@"'
        jobs = {}
        for value, task in (1, 0), (100, 1):
            (self.folder / str(value)).mkdir()
            jobs[value] = self.spawn(*mpirun, "-n", 2, "sh", "-c", late, task, GRIDCAST, "run", "--grid", "2x2",
                                     "--key-file", self.key, "--", self.program("sums_its_input"),
                                     variables={"INPUT": str(value), "TMPDIR": str(self.folder / str(value))})
        for value, job in jobs.items():
            self.assertEqual(self.assertEnds(job).count(f"the sum is {4 * value}\n"), 4, job.output())

    def test_under_two_mpiruns_of_open_mpi_both_run(self) -> None:
        self.check_two_mpiruns("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none")

    def test_under_two_mpiruns_of_mpich_both_run(self) -> None:
        self.check_two_mpiruns("mpirun.mpich")


class Stages(JobTest):
    """Each rank's script runs the same program twice, in the folders `1` and `100`, with those inputs."""

    def script(self, script: str, *flags: object) -> Process:
        for value in "1", "100":
            (self.folder / value).mkdir()
        stage = """stage() { (cd $1; INPUT=$1 sh -c 'echo $$ > pid-$GRIDCAST_RANK; exec "$@"' - "$0" $2); }; """
        return self.launch("--grid", "2x2", *flags, "--", "sh", "-c", stage + script, self.program("sums_its_input"))

    def kill_rank_3(self, job: Process, folder: str, joins: int) -> None:
        wait_until(lambda: job.output().count("] joined") == joins, "the stage")
        os.kill(int((self.folder / folder / "pid-3").read_text()), signal.SIGKILL)
        wait_until(lambda: job.output().count("] joined") > joins or "is in join() number" in job.output(),
                   "its next program")
        self.assertEqual(job.output().count("] joined"), joins, job.output())

    def test_a_ranks_second_program_does_not_enter_the_others_first(self) -> None:
        job = self.script("stage 1; stage 100")
        self.kill_rank_3(job, "1", joins=4)
        for value in "1", "100":
            (self.folder / value / "enough").touch()
        self.assertEqual(sorted(re.findall(r"the sum is (\d+)", self.assertEnds(job))), ["3"] * 3 + ["400"] * 4)

    def test_a_restarted_ranks_first_program_does_not_enter_the_others_second(self) -> None:
        job = self.script("stage 1 && stage 100", "--restarts", 1)
        (self.folder / "1/enough").touch()
        self.kill_rank_3(job, "100", joins=8)
        (self.folder / "100/enough").touch()
        sums = re.findall(r"the sum is (\d+)", self.assertEnds(job, 137))
        self.assertEqual(sorted(sums), ["300"] * 3 + ["4"] * 4)

    def test_a_restarted_rank_may_skip_a_program_if_each_has_its_own_name(self) -> None:
        job = self.script("[ -e 1/pid-$GRIDCAST_RANK ] || stage 1; export GRIDCAST_JOB_NAME=model; stage 100",
                          "--restarts", 1)
        (self.folder / "1/enough").touch()
        wait_until(lambda: job.output().count("] joined") == 8, "the second stage")
        os.kill(int((self.folder / "100/pid-3").read_text()), signal.SIGKILL)
        self.assertTrue(within(PATIENCE, lambda: job.output().count("] joined") == 9), job.output())
        (self.folder / "100/enough").touch()
        self.assertEqual(self.assertEnds(job).count("the sum is 400"), 4)

    def test_a_program_that_fails_before_join_is_not_stood_in_for_by_the_next(self) -> None:
        job = self.script("touch 1/enough 100/enough; [ $GRIDCAST_RANK = 3 ] || stage 1 first; stage 100 second",
                          "--start-timeout", "5s")
        self.assertNotIn("the sum is", self.assertEnds(job, 1))
        self.assertIn("--programs-differ", job.output())

    def test_a_program_that_is_killed_inside_join_is_not_stood_in_for_by_the_next(self) -> None:
        job = self.script("""touch 1/enough 100/enough
                             [ $GRIDCAST_RANK = 3 ] || until [ -e killed ]; do sleep 0.05; done
                             stage 1; touch killed; stage 100""",
                          "--start-timeout", "20s")
        wait_until(lambda: list(self.folder.glob("gridcast-*/joining-3")), "rank 3 to call join()")
        os.kill(int((self.folder / "1/pid-3").read_text()), signal.SIGKILL)
        self.assertNotIn("the sum is", self.assertEnds(job, 1))
        self.assertIn("never got in", job.output())


class StartedByHand(JobTest):
    def without_node_2(self, **settings: object) -> Ranks:
        job = self.ranks([self.program("sums_its_input")], "1x3", state="state", may_differ="INPUT", **settings).start()
        job.must_say(range(job.size), "joined")
        for rank in range(job.size * 2 // 3, job.size):
            job[rank].end()
        return job

    def test_a_process_enters_a_running_run_only_if_it_names_it(self) -> None:
        job = self.without_node_2()
        for name, why in ("", "was started to found a new run"), ("0123456789abcdef", "of run 0123456789abcdef"):
            job.start([2], {"GRIDCAST_REJOIN": name, **NEXT_JOB})
            wait_until(lambda: "\n" in job[2].output(), "an answer")
            self.assertIn(why, job[2].output())
            job[2].end()
        job.start([2], {"GRIDCAST_REJOIN": (self.folder / "state/node-0/run").read_text()})
        self.assertTrue(job[2].says("joined"), job.output())
        (self.folder / "enough").touch()
        self.assertTrue(job.all_say(range(3), "the sum is 3\n"), job.output())

    def test_a_local_rank_must_name_the_run_as_its_leader_does(self) -> None:
        job = self.without_node_2(ranks_per_node=2)
        job.start([4]).start([5], {"GRIDCAST_REJOIN": "", **NEXT_JOB})
        self.assertIn("differ in `rejoin`", self.assertEnds(job[5], 1))

    def test_processes_that_all_name_a_run_found_none(self) -> None:
        (self.folder / "enough").touch()
        job = self.ranks([self.program("sums_its_input")], "1x3", rejoin="0123456789abcdef").start()
        for rank in range(3):
            self.assertIn("run 0123456789abcdef is over", self.assertEnds(job[rank], 1))

    def test_a_founder_gives_up_if_its_neighbour_is_replaced(self) -> None:
        (self.folder / "enough").touch()
        job = self.ranks([self.program("sums_its_input")], "1x3", log="debug", may_differ="INPUT").start([0, 1])
        job.must_say([0], "a line to the east")
        job[1].end()
        job.start([1, 2], NEXT_JOB)
        self.assertIn("node 1 was replaced before the run had begun", self.assertEnds(job[0], 1))


if __name__ == "__main__":
    main()
