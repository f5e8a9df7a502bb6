"""Jobs with equal arguments follow each other, and one machine or rank misses one."""
import os
import shutil
import signal
import sys

from harness import GRIDCAST, PATIENCE, JobTest, Process, known_issue, main, symptom, unsanitized, wait_until, within


class Members(JobTest):
    def setUp(self) -> None:
        super().setUp()
        self.model = self.program("sums_its_input")
        (self.folder / "enough").touch()

    def on(self, machine: int, *words: object, **options: object) -> Process:
        return self.launch("--grid", "2x1", *self.cluster(machine, 2), *words, **options)

    def script(self, path: str, text: str) -> str:
        (self.folder / path).parent.mkdir(exist_ok=True)
        (self.folder / path).write_text(text)
        (self.folder / path).chmod(0o700)
        return path

    def assertRefused(self, process: Process, code: int, why: str) -> None:
        self.assertIn(why, self.assertEnds(process, code))
        self.assertNotIn("the sum is", process.output())


class MachinesAtDifferentMembers(Members):
    def test_start_nothing_if_a_variable_differs_and_name_it(self) -> None:
        for flags in (), ("--job-name", "ocean"), ("--programs-differ",):
            for launcher in [self.on(at, *flags, "--", self.model, variables={"INPUT": value})
                             for at, value in enumerate(["1", "100"])]:
                self.assertRefused(launcher, 2, "--may-differ INPUT")

    def test_are_one_job_if_all_say_that_the_variable_may_differ(self) -> None:
        for launcher in [self.on(at, "--may-differ", "GPU,IN*", "--", self.model, variables={"INPUT": value})
                         for at, value in enumerate(["1", "100"])]:
            self.assertIn("the sum is 101", self.assertEnds(launcher))

    def test_are_one_job_if_only_their_logins_differ(self) -> None:
        names = "SSH_CONNECTION", "HOSTNAME", "XDG_SESSION_ID", "SHLVL", "OLDPWD", "TERM"
        for launcher in [self.on(at, "--", self.model, variables=dict.fromkeys(names, str(at))) for at in range(2)]:
            self.assertIn("the sum is 2", self.assertEnds(launcher))

    def test_start_nothing_if_their_folders_differ(self) -> None:
        (self.folder / "next").mkdir()
        for launcher in self.on(0, "--", self.model), self.on(1, "--", self.model, cwd=self.folder / "next"):
            self.assertRefused(launcher, 2, "--may-differ PWD")

    def test_start_nothing_if_programs_of_one_name_in_two_folders_differ(self) -> None:
        programs = [self.script(f"{value}/run", f"#!/bin/sh\necho the sum is {value}") for value in (1, 100)]
        for launcher in [self.on(at, "--", program) for at, program in enumerate(programs)]:
            self.assertRefused(launcher, 2, "--programs-differ")

    def test_start_nothing_if_the_scripts_of_one_mpirun_set_a_variable_differently(self) -> None:
        if not shutil.which("mpirun.mpich"):
            self.skipTest("it needs MPICH")
        self.assertRefused(self.spawn("mpirun.mpich", "-n", 2, "sh", "-c", 'INPUT=$PMI_RANK "$@"; exit', "sh",
                                      GRIDCAST, "run", "--grid", "2x1", "--key-file", self.key, "--", self.model),
                           2, "--may-differ INPUT")

    @unsanitized
    @known_issue("wrong result", cause="program",
                 trigger="Each machine's script gives several jobs one name, command, folder and environment, so that "
                         "they differ only in what they read. One machine misses a job before it has met the others.",
                 effect="It founds its next job with the others' last, and their inputs are summed together.",
                 way_round="Give each job its own `job-name`, or its own `srun` or `mpirun`.")
    def test_start_nothing_if_only_a_file_that_they_read_differs(self) -> None:
        launchers = []
        for at, value in enumerate(["1", "100"]):
            (self.folder / value).write_text(value)
            launchers.append(self.on(at, "--", sys.executable, "-c", """if True:
                import gridcast
                world = gridcast.join()
                print("the sum is", world.allreduce(int(open(["1", "100"][world.rank]).read())))"""))
        launchers[0].exit_code()
        with symptom("'the sum is 101' unexpectedly found"):
            self.assertNotIn("the sum is 101", launchers[0].output())


class AScriptInAnotherFolderOnEachMachine(Members):
    @unsanitized
    def test_is_one_program(self) -> None:
        for interpreter in sys.executable, f"{sys.executable} -u", f"/usr/bin/env {sys.executable}":
            text = f"#!{interpreter}\nimport gridcast\nprint('the sum is', gridcast.join().allreduce(1))"
            programs = [self.script(f"{at}/model.py", text) for at in range(2)]
            for launcher in [self.on(at, "--", program) for at, program in enumerate(programs)]:
                self.assertIn("the sum is 2", self.assertEnds(launcher))


class RanksAtDifferentMembers(Members):
    def ranks_run(self, script: str, *flags: object) -> Process:
        return self.launch("--grid", "2x2", "--start-timeout", "5s", *flags, "--", "sh", "-c", script, self.model)

    def test_do_not_join_if_a_variable_differs(self) -> None:
        job = self.ranks_run("for v in 1 100; do [ $v$GRIDCAST_RANK != 12 ] && INPUT=$v $0; done")
        self.assertRefused(job, 1, "--may-differ INPUT")

    def test_do_not_join_if_their_folders_differ(self) -> None:
        job = self.ranks_run("for v in 1 2; do mkdir -p $v; touch $v/enough; "
                             "[ $v$GRIDCAST_RANK != 12 ] && (cd $v; $0); done")
        self.assertRefused(job, 1, "--may-differ PWD")

    def test_are_one_job_if_the_variable_may_differ(self) -> None:
        job = self.ranks_run("INPUT=$GRIDCAST_RANK $0", "--may-differ", "INPUT")
        self.assertIn("the sum is 6", self.assertEnds(job))

    def test_do_not_join_when_started_by_hand_however_many_variables_they_have(self) -> None:
        for count in 0, 2000:
            many = {f"MODULE_{number}": "loaded" for number in range(count)}
            job = self.ranks([self.model], "1x2", start_timeout="5s")
            job.start([0], {**many, "INPUT": "1"}).start([1], {**many, "INPUT": "100"})
            for rank in range(2):
                self.assertRefused(job[rank], 1, "GRIDCAST_MAY_DIFFER=INPUT")

    def test_must_name_a_command_that_their_script_repeats(self) -> None:
        unnamed = self.assertEnds(self.ranks_run("for v in 1 2; do $0; done"), 1)
        self.assertEqual(unnamed.count("the sum is 4"), 4)
        self.assertEqual(unnamed.count("has joined with this very command before"), 4)
        named = self.assertEnds(self.ranks_run("for v in 1 2; do GRIDCAST_JOB_NAME=member-$v $0; done"))
        self.assertEqual(named.count("the sum is 4"), 8)


class AKilledRanksScript(JobTest):
    def test_does_not_keep_the_finished_job_waiting_by_trying_for_ever(self) -> None:
        for each_try in "same", "$((TRY + 1))":
            (self.folder / "enough").unlink(missing_ok=True)
            script = f"""export TRY={each_try}
                         until sh -c 'echo $$ > pid-$GRIDCAST_RANK; exec $0' $0; do sleep 0.1; TRY={each_try}; done"""
            job = self.launch("--grid", "2x2", "--start-timeout", "3600s", "--", "sh", "-c", script,
                              self.program("sums_its_input"))
            wait_until(lambda: job.output().count("] joined") == 4, "the job")
            os.kill(int((self.folder / "pid-3").read_text()), signal.SIGKILL)
            (self.folder / "enough").touch()
            self.assertNotIn(job.exit_code(), (None, 0), job.output())
            self.assertEqual(job.output().count("the sum is"), 3)

    def test_returns_by_hand_and_then_founds_its_next_program_with_the_others(self) -> None:
        script = "sh -c 'echo $$ > pid-$GRIDCAST_RANK; exec $0' $0 && INPUT=100 $0 post"
        job = self.ranks(["sh", "-c", script, self.program("sums_its_input")], "1x3", start_timeout="20s").start()
        job.must_say(range(3), "joined")
        os.kill(int((self.folder / "pid-2").read_text()), signal.SIGKILL)
        job[2].exit_code()
        job.start([2]).must_say([2], "joined")
        (self.folder / "enough").touch()
        for rank in range(3):
            self.assertIn("the sum is 300", self.assertEnds(job[rank]))


class TheEdgesOfARun(JobTest):
    def test_a_stop_that_comes_after_every_rank_has_ended_leaves_one_exit_code(self) -> None:
        script = "echo up; while [ $GRIDCAST_RANK = 1 -a ! -e end ]; do sleep 0.02; done"
        stops, ends = (self.launch("--grid", "2x1", *self.cluster(at, 2), f"--state=state-{at}",
                                   f"--event-log=events-{at}", "--", "sh", "-c", script) for at in range(2))
        for launcher in stops, ends:
            launcher.must_say("] up")
        ends.exit_code(2)  # Until it knows that machine 0 is idle.
        stops.signal(signal.SIGSTOP)
        (self.folder / "end").touch()
        wait_until(lambda: '"end"' in (self.folder / "events-1").read_text(), "the last rank to end")
        self.spawn(GRIDCAST, "stop", "state-0")
        wait_until(lambda: list(self.folder.glob("gridcast-*/stop")), "the order")
        stops.signal(signal.SIGCONT)
        self.assertEqual([stops.exit_code(), ends.exit_code()], [0, 0], stops.output())

    def test_a_founder_that_dies_between_meeting_all_and_starting_its_ranks_is_not_stood_in_for(self) -> None:
        def on(machine: int, *flags: str, before: tuple[object, ...] = ()) -> Process:
            return self.spawn(*before, GRIDCAST, "run", "--grid", "3x1", *self.cluster(machine, 3), *flags,
                              "--may-differ", "LD_PRELOAD,ASAN_OPTIONS", "--",
                              "sh", "-c", "echo up; exec $0", self.program("sums_its_input"))

        (self.folder / "enough").touch()
        others = on(0), on(1)
        dies = on(2, before=("env", "ASAN_OPTIONS=verify_asan_link_order=0",
                             f"LD_PRELOAD={self.program('libfork_kills.so')}"))
        self.assertNotIn("] up", self.assertEnds(dies, -signal.SIGKILL))
        self.assertTrue(within(PATIENCE, lambda: all("] up" in it.output() or it.exit_code(0) for it in others)))
        if all(it.exit_code(0) for it in others):  # Its last word never left.
            for launcher in others:
                self.assertIn("nothing was started", self.assertEnds(launcher, 1))
            return
        plain = on(2)
        self.assertTrue(plain.says("is of an earlier run"), plain.output())
        plain.end()
        for launcher in on(2, *self.rejoin()), *others:
            self.assertIn("the sum is 3", self.assertEnds(launcher))


if __name__ == "__main__":
    main()
