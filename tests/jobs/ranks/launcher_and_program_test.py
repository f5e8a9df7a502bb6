"""What a launcher must not assume of its program, or of the other machines' launchers."""
import contextlib
import json
import os
import signal
import time
from pathlib import Path

from harness import GRIDCAST, JobTest, known_issue, main, wait_until


def pids_of_ranks(folder):
    events = map(json.loads, (folder / "events").read_text().splitlines())
    return {it["rank"]: it["pid"] for it in events if it["event"] == "start"}


def state_of(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def freeze(pid):
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: state_of(pid) == "T", "a process to stop")


class ProgramsOwnSettings(JobTest):
    def running(self, *settings, before=()):
        job = self.launch("--grid", "2x2", "--event-log", "events", "--", *before,
                          self.program("joins_with_settings"), *settings)
        wait_until(lambda: job.output().count("] joined") == 4, "the job")
        return job

    def kill_all_but_rank_0(self):
        pids = pids_of_ranks(self.folder)
        freeze(pids[0])  # So that it takes part in no smaller map.
        for rank in 1, 2, 3:
            os.kill(pids[rank], signal.SIGKILL)
        os.kill(pids[0], signal.SIGCONT)

    def test_a_short_isolation_timeout_lets_it_save_its_state(self):
        job = self.running("isolation-timeout", "10s")
        self.kill_all_but_rank_0()
        self.assertIn("[0] saved its state", self.assertEnds(job, 137))

    def check_that_it_is_watched_over(self, job):
        status = self.spawn(GRIDCAST, "status", "--patience", "3s")
        status.exit_code()
        self.assertNotIn("no node answers", status.output())
        self.kill_all_but_rank_0()
        self.assertIn("no majority can ever form again", self.assertEnds(job, 137))

    def test_a_job_name_does_not_blind_the_launcher(self):
        self.check_that_it_is_watched_over(self.running("job-name", "ocean"))

    def test_nor_does_one_that_a_wrapper_sets(self):
        self.check_that_it_is_watched_over(self.running(before=("env", "GRIDCAST_JOB_NAME=ocean")))

    def test_nor_does_a_key_file(self):
        self.check_that_it_is_watched_over(self.running("key-file", self.key))

    def test_nor_does_a_job_name_hide_a_death_with_0_from_fail_fast(self):
        job = self.launch("--grid", "1x3", "--ranks-per-node", 2, "--restarts", 1, "--fail-fast", "--evict-silent=false", "--event-log", "events",
                          "--", "env", "GRIDCAST_JOB_NAME=ocean", self.program("ends_far_apart"), "too_soon", 0)
        wait_until(lambda: job.output().count("] began") == 6, "the job")
        pids = pids_of_ranks(self.folder)
        freeze(job.pid)  # So that it finds both ends at once.
        (self.folder / "go").touch()
        wait_until(lambda: state_of(pids[0]) == state_of(pids[1]) == "Z", "a node to end")
        job.signal(signal.SIGCONT)
        self.assertTrue(job.says("[0] is back", 10) or job.exit_code(0) is not None, job.output())


class ProgramsInTurn(JobTest):
    @staticmethod
    def until_all_are_out(ranks):
        return f"touch out-$GRIDCAST_RANK; until [ $(ls -d out-* | wc -l) = {ranks} ]; do sleep 0.05; done"

    def check_that_they_are_kept_apart(self, variable, first, second):
        script = f"""export {variable}={first}
                     if [ $GRIDCAST_RANK = 0 ]; then "$1" return; echo left; else "$0"; {self.until_all_are_out(3)}; fi
                     {variable}={second} INPUT=100 exec "$0" """
        job = self.launch("--grid", "2x2", "--evict-silent=false", "--programs-differ", "--", "sh", "-c", script,
                          self.program("sums_its_input"), self.program("ends_with_zero"))
        job.must_say("[0] left")
        job.says("[0] joined", 5)  # Time to get into the first program's run.
        (self.folder / "enough").touch()
        job.says("[1] the sum is")
        self.assertIn("[1] the sum is 3\n", job.output())
        self.assertIn("[0] the sum is 400\n", self.assertEnds(job))

    def test_are_kept_apart_by_their_own_job_names(self):
        self.check_that_they_are_kept_apart("GRIDCAST_JOB_NAME", "spinup", "forecast")

    def test_and_by_their_own_keys(self):
        (self.folder / "second.key").touch(0o600)
        (self.folder / "second.key").write_bytes(os.urandom(32))
        self.check_that_they_are_kept_apart("GRIDCAST_KEY_FILE", self.key, "second.key")

    def test_the_second_may_do_without_a_node_that_has_finished(self):
        # The cut holds up each first map for `suspicion-timeout`.
        (self.folder / "enough").touch()
        script = f'"$0"; {self.until_all_are_out(9)}; [ $GRIDCAST_RANK = 8 ] || GRIDCAST_DEAD=8 TURN=2 exec "$0"'
        job = self.launch("--grid", "3x3", "--silent-cut", "0-1", "--suspicion-timeout", "8s", "--",
                          "sh", "-c", script, self.program("sums_its_input"))
        self.assertIn("the sum is 8\n", self.assertEnds(job))

    def with_rank_2_crashed(self, then, rest, *flags):
        script = f"""if [ $GRIDCAST_RANK = 2 ] && mkdir crashed; then
                       "$0" & until [ -e crash ]; do sleep 0.05; done; kill -9 $!; wait; {then}
                     fi; {rest}"""
        job = self.launch("--grid", "3x1", "--start-timeout", "3600s", "--evict-silent=false", "--event-log", "events", *flags,
                          "--", "sh", "-c", script, self.program("sums_its_input"))
        wait_until(lambda: job.output().count("] joined") == 3, "the job")
        (self.folder / "crash").touch()
        return job

    def wait_for_ends(self, count):
        wait_until(lambda: (self.folder / "events").read_text().count('"end"') == count, "ranks to end")

    def test_a_crash_that_was_made_good_is_not_blamed_if_the_second_cannot_begin(self):
        job = self.with_rank_2_crashed("exit 9", f"""
            "$0"; {self.until_all_are_out(3)}; [ $GRIDCAST_RANK = 2 ] && exit 0
            [ $GRIDCAST_RANK = 0 ] && TURN=2 exec "$0"; until [ -e fail ]; do sleep 0.05; done; exit 7""", "--restarts", 1)
        wait_until(lambda: job.output().count("[2] joined") == 2, "the restart")
        (self.folder / "enough").touch()
        self.wait_for_ends(2)
        (self.folder / "fail").touch()
        self.assertIn("some ranks have finished", self.assertEnds(job, 7))

    def test_one_that_its_wrapper_runs_again_does_not_wait_for_a_finished_job(self):
        job = self.with_rank_2_crashed("echo killed; until [ -e again ]; do sleep 0.05; done", 'exec "$0"')
        job.must_say("[2] killed")
        (self.folder / "enough").touch()
        self.wait_for_ends(2)
        (self.folder / "again").touch()
        self.assertIsNotNone(job.exit_code(20), job.output())


class KilledUnderAWrapper(JobTest):
    """A shell that does not `exec` its program turns a SIGKILL into the exit code 137."""

    def with_rank_1_killed(self):
        """The library does that once rank 0 fails, whose wrapper then waits for the file `late`."""
        script = '''echo up; until [ -e go ]; do sleep 0.05; done; [ $GRIDCAST_RANK = 1 ] && exit 137
                    until [ -e late ]; do sleep 0.05; done; exit 7'''
        job = self.launch("--grid", "1x1", "--ranks-per-node", 2, "--event-log", "events", "--", "sh", "-c", script)
        wait_until(lambda: job.output().count("] up") == 2, "the job")
        return job

    def test_a_rank_is_not_blamed_for_the_death_of_its_node(self):
        job = self.with_rank_1_killed()
        pids = pids_of_ranks(self.folder)
        freeze(job.pid)  # So that it finds both ends at once.
        for name, rank in ("go", 1), ("late", 0):
            (self.folder / name).touch()
            wait_until(lambda: state_of(pids[rank]) == "Z", "a rank to end")
        job.signal(signal.SIGCONT)
        self.assertEnds(job, 7)

    def test_nor_is_it_if_the_launcher_looks_between_the_two_ends(self):
        # Rank 0 ends once the launcher has reaped rank 1. On a busy host that may be too late, so one job of many will do.
        script = '''[ $GRIDCAST_RANK = 1 ] && { echo $$ > $0; exit 137; }
                    until [ -s $0 ]; do :; done; read other < $0; while [ -e /proc/$other ]; do :; done; exit 7'''
        codes = (self.launch("--grid", "1x1", "--ranks-per-node", 2, "--", "sh", "-c", script, f"pid-{job}").exit_code()
                 for job in range(50))
        self.assertIn(7, codes)

    def test_nor_is_it_if_the_cause_is_slow_to_end(self):
        job = self.with_rank_1_killed()
        (self.folder / "go").touch()
        job.must_say("exited with code 137")
        (self.folder / "late").touch()
        self.assertEnds(job, 7)

    def test_a_job_whose_ranks_all_skip_exit_handlers_is_not_run_again(self):
        # Rank 1 is killed with rank 0, and its wrapper ends later. The other nodes make no more calls.
        script = '''"$0" first 0; code=$?
                    [ $GRIDCAST_RANK = 1 ] && until [ -e late ]; do sleep 0.05; done; exit $code'''
        job = self.launch("--grid", "1x3", "--ranks-per-node", 2, "--restarts", 1, "--evict-silent=false", "--",
                          "sh", "-c", script, self.program("ends_far_apart"))
        wait_until(lambda: job.output().count("] began") == 6, "the job")
        (self.folder / "go").touch()
        job.must_say("rank 0 exited without leaving")
        (self.folder / "late").touch()
        job.must_say("exited with code 137")
        self.assertNotIn("is being restarted", job.output())

    def test_fail_fast_lets_the_node_of_a_rank_that_died_with_0_be_restarted(self):
        job = self.launch("--grid", "1x3", "--ranks-per-node", 2, "--restarts", 1, "--fail-fast", "--evict-silent=false",
                          "--event-log", "events", "--", "sh", "-c", '"$0" too_soon 0; exit $?', self.program("ends_far_apart"))
        wait_until(lambda: job.output().count("] began") == 6, "the job")
        pids = pids_of_ranks(self.folder)
        freeze(job.pid)  # So that it finds both ends at once.
        (self.folder / "go").touch()
        wait_until(lambda: state_of(pids[0]) == state_of(pids[1]) == "Z", "a node to end")
        job.signal(signal.SIGCONT)
        self.assertTrue(job.says("[0] is back"), job.output())


class OnlyDeadNodes(JobTest):
    def test_such_a_machine_ends_a_failed_job_with_the_others_code(self):
        launchers = [self.launch("--grid", "3x1", "--dead", 2, *self.cluster(machine, 3), "--", "sh", "-c", "exit 7")
                     for machine in range(3)]
        for launcher in launchers:
            self.assertIn("2 ranks failed", self.assertEnds(launcher, 7))

    def test_its_state_folder_leads_to_the_job(self):
        launchers = [self.launch("--grid", "3x1", "--dead", 2, *self.cluster(machine, 3), "--state", f"state-{machine}",
                                 "--", "sh", "-c", "echo up; exec sleep 1000") for machine in range(3)]
        launchers[0].must_say("] up")
        self.assertTrue((self.folder / "state-2/gridcast-job").exists())

    def test_nor_does_a_state_folder_that_has_gone_change_the_code(self):
        self.assertEnds(self.launch("--grid", "1x1", "--", "sh", "-c", 'rm -r "$GRIDCAST_STATE"; exit 7'), 7)


class CommandsThatStartedNothing(JobTest):
    def on(self, machine, *flags, grid="4x1"):
        return self.launch("--grid", grid, *self.cluster(machine, 4), *flags, "--", "echo", "started")

    def awaits_only(self, launcher, machine):
        return launcher.says(f"have not come yet: {self.network}.{machine + 1}.")

    def assertAllGiveUp(self, launchers):
        for launcher in launchers:
            said = self.assertEnds(launcher, 1)
            self.assertIn("gave up or ended before the run had begun", said)
            self.assertNotIn("] started", said)

    def assertAllStart(self, launchers):
        for launcher in launchers:
            self.assertIn("] started", self.assertEnds(launcher))

    def test_a_launcher_that_gives_up_takes_those_that_it_has_met_with_it(self):
        launchers = [self.on(0), self.on(1)]
        for launcher in launchers:
            launcher.must_say("have not come yet")
        self.assertEnds(self.on(2, "--patience", "2s"), 1)
        self.assertAllGiveUp(launchers)
        self.assertAllStart(list(map(self.on, range(4))))

    def once_it_has_met_the_last(self, first):
        """Returns how many times it has said whom it waits for."""
        def has_met():
            reminders = first.output().split("have not come yet")[1:]
            return reminders and "Run the same" in reminders[-1] and f"{self.network}.4" not in reminders[-1]

        wait_until(has_met, "two machines to meet")
        return first.output().count("have not come yet")

    def test_a_launcher_that_is_killed_takes_those_that_it_has_met_with_it(self):
        first, killed = self.on(0), self.on(3)
        self.once_it_has_met_the_last(first)
        killed.end()
        self.assertAllGiveUp([first, self.on(1)])  # Only the second calls the killed one's machine.
        self.assertAllStart(list(map(self.on, range(4))))

    def test_no_run_begins_with_a_launcher_that_was_killed_just_before_the_last_came(self):
        first, killed = self.on(0), self.on(3)
        self.once_it_has_met_the_last(first)
        freeze(first.pid)  # No time passes for it.
        killed.end()
        others = self.on(1), self.on(2)
        for launcher in others:
            launcher.must_say("have not come yet")
        first.signal(signal.SIGCONT)
        self.assertAllGiveUp([first, *others])
        self.assertAllStart(list(map(self.on, range(4))))

    def test_a_refused_command_is_not_heard_by_the_next(self):
        refused = [self.on(0), self.on(1, grid="4x2"), self.on(2)]
        for launcher in refused:
            wait_until(lambda: self.awaits_only(launcher, 3), "three machines to meet")
        freeze(refused[2].pid)  # Machines 0 and 1 stay for its farewell, and machine 3 does not.
        self.assertEnds(self.on(3), 2)
        first = self.on(3)
        self.assertTrue(first.says("have not come yet"), first.output())
        for launcher in refused[:2]:
            self.assertEnds(launcher, 2)
        refused[2].end()
        for launcher in [first, *map(self.on, range(3))]:
            self.assertIn("] started", self.assertEnds(launcher))

    def test_one_that_waits_longer_does_not_run_with_the_others_next_command(self):
        def on(machine, *flags, **options):
            return self.launch("--grid", "3x1", *self.cluster(machine, 3), *flags, "--", self.program("sums_its_input"), **options)

        (self.folder / "enough").touch()
        outlasts = on(0)
        on(1, "--patience", "2s").exit_code()
        for machine in 1, 2:
            on(machine, variables={"INPUT": "100"})
        self.assertFalse(outlasts.says("the sum is 201"), outlasts.output())
        self.assertEnds(outlasts, 1)

    def test_a_stop_of_one_that_waits_to_come_back_keeps_the_next_job_out(self):
        def on(machine, **options):
            return self.launch("--grid", "3x1", "--evict-silent=false", *self.cluster(machine, 3), f"--state=state-{machine}",
                               "--", self.program("sums_its_input"), **options)

        *others, lost = map(on, range(3))
        for launcher in *others, lost:
            launcher.must_say("] joined")
        for launcher in others:
            freeze(launcher.pid)
        lost.end()
        waits = on(2)
        waits.must_say("have not come yet")
        self.spawn(GRIDCAST, "stop", "state-2").exit_code()
        self.assertEnds(waits, 143)
        for launcher in others:
            launcher.signal(signal.SIGCONT)
        new = on(2, variables={"INPUT": "100"})
        wait_until(lambda: "is of an earlier run" in new.output() or "this machine rejoins" in new.output(), "an answer")
        self.assertNotIn("this machine rejoins", new.output())

    def test_such_a_stop_is_forgotten_once_a_run_begins_afresh(self):
        waits = self.on(1)
        waits.must_say("have not come yet")
        self.spawn(GRIDCAST, "stop").exit_code()
        self.assertEnds(waits, 143)
        for launcher in list(map(self.on, range(4))):
            self.assertEnds(launcher)

    def test_a_stop_that_is_older_than_the_run_keeps_no_machine_out(self):
        def on(machine, *flags):
            return self.launch("--grid", "3x1", "--evict-silent=false", *self.cluster(machine, 3), *flags, "--",
                               self.program("sums_its_input"))

        waits = on(2)
        waits.must_say("have not come yet")
        self.spawn(GRIDCAST, "stop").exit_code()
        waits.exit_code()
        launchers = on(0), on(1), on(2)
        for launcher in launchers:
            launcher.must_say("] joined")
        launchers[2].end()
        again = on(2, *self.rejoin())
        wait_until(lambda: "cannot rejoin" in again.output() or "this machine rejoins" in again.output(), "an answer")
        self.assertIn("this machine rejoins", again.output())


class SuspendedBenchmark(JobTest):
    def test_does_not_take_its_own_pause_for_a_hang(self):
        (self.folder / "workload.toml").write_text("""
            name = "suspended"
            seed = 1
            timesteps = 100
            grid = { shape = "1x1" }
            step = [{ op = "barrier" }, { op = "compute", time = "100ms" }]""")
        job = self.spawn(GRIDCAST, "bench", "workload.toml", "--hang-timeout", "15s")
        job.must_say("of the bound")
        children = list(map(int, Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()))
        for pid in children:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(0.5)  # For it to read their last reports.
        freeze(job.pid)
        time.sleep(16)
        job.signal(signal.SIGCONT)
        time.sleep(1)
        for pid in children:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        self.assertNotIn("a hang", self.assertEnds(job))


class UnlabelledOutput(JobTest):
    def output_of(self, grid, *flags):
        with open(self.folder / "out", "wb") as out:
            self.assertEnds(self.launch("--grid", grid, *flags, "--", "printf", "abc", stdout=out))
        return (self.folder / "out").read_text()

    def test_gains_no_last_newline(self):
        self.assertEqual(self.output_of("1x1", "--no-labels"), "abc")
        self.assertEqual(self.output_of("1x2", "--no-labels"), "abc\nabc")
        self.assertEqual(self.output_of("1x1"), "[0] abc\n")

    def test_unless_the_launchers_own_lines_go_to_the_same_place(self):
        self.assertIn("abc\n", self.assertEnds(self.launch("--no-labels", "--", "sh", "-c", "printf abc; exit 3"), 3))

    def test_or_those_of_other_tasks(self):
        with open(self.folder / "out", "ab") as out:
            tasks = [self.launch("--grid", "1x2", "--hosts", f"{self.network}.1", "--port", self.port, "--key-file", self.key,
                                 "--no-labels", "--", "printf", "12", stdout=out,
                                 variables={"OMPI_COMM_WORLD_SIZE": "2", "OMPI_COMM_WORLD_LOCAL_SIZE": "2",
                                            "OMPI_COMM_WORLD_RANK": str(task), "OMPI_COMM_WORLD_LOCAL_RANK": str(task)})
                     for task in range(2)]
        for task in tasks:
            self.assertEnds(task)
        self.assertEqual((self.folder / "out").read_text(), "12\n12\n")


if __name__ == "__main__":
    main()
