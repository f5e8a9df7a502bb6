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

    @known_issue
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

    def test_a_launcher_that_gave_up_is_waited_for(self):
        launchers = [self.on(0), self.on(1)]
        for launcher in launchers:
            launcher.must_say("have not come yet")
        self.assertEnds(self.on(2, "--patience", "2s"), 1)
        launchers.append(self.on(3))
        self.assertTrue(self.awaits_only(launchers[-1], 2), launchers[-1].output())
        for launcher in [*launchers, self.on(2)]:
            self.assertIn("] started", self.assertEnds(launcher))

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

    @known_issue
    def test_one_that_waits_longer_does_not_run_with_the_others_next_command(self):
        def on(machine, *flags, **options):
            return self.launch("--grid", "3x1", *self.cluster(machine, 3), *flags, "--", self.program("sums_its_input"), **options)

        (self.folder / "enough").touch()
        outlasts = on(0)
        on(1, "--patience", "2s").exit_code()
        for machine in 1, 2:
            on(machine, variables={"INPUT": "100"})
        self.assertFalse(outlasts.says("the sum is 201"), outlasts.output())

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
        wait_until(lambda: "stopped on this machine" in new.output() or "this machine rejoins" in new.output(), "an answer")
        self.assertNotIn("this machine rejoins", new.output())

    def test_such_a_stop_is_forgotten_once_a_run_begins_afresh(self):
        waits = self.on(1)
        waits.must_say("have not come yet")
        self.spawn(GRIDCAST, "stop").exit_code()
        self.assertEnds(waits, 143)
        for launcher in list(map(self.on, range(4))):
            self.assertEnds(launcher)
        self.assertEqual(list(self.folder.glob("stopped-gridcast-*")), [])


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


if __name__ == "__main__":
    main()
