"""A job ends when it is told to, goes on when it should, and is refused if it makes no sense."""
import contextlib
import json
import os
import random
import resource
import signal
import socket
import subprocess
import sys
from pathlib import Path

from network.half_the_nodes_test import kill_together
from harness import GRIDCAST, PATIENCE, CannotRun, JobTest, main, wait_until, within


class FullTemporaryFolder(JobTest):
    """Whoever gives the order may not make any file grow, as on a full disk."""

    def test_abort_ends_the_job(self):
        job = self.launch("--grid", "2x2", "--transport", "tcp", "--", "sh", "-c",
                          'trap "" XFSZ; echo $$ > pid-$GRIDCAST_RANK; exec $0', self.program("barriers_until_told"))
        job.must_say("[1] joined")
        resource.prlimit(int((self.folder / "pid-1").read_text()), resource.RLIMIT_FSIZE, (0, 0))
        (self.folder / "abort").touch()
        self.assertIn("rank 1 called abort(7)", self.assertEnds(job, 7))

    def test_stop_ends_the_job(self):
        job = self.launch("--grid", "2x2", "--", self.program("barriers_until_told"))
        job.must_say("[1] joined")
        self.assertEnds(self.spawn("sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec $0 stop', GRIDCAST,
                                   stdout=subprocess.DEVNULL))
        self.assertEnds(job, 143)

    def test_the_command_that_is_run_again_brings_ranks_back(self):
        def command(machine, *flags):
            return [GRIDCAST, "run", "--grid", "3x1", "--evict-silent=false", *self.cluster(machine, 3), *flags, "--", "sh", "-c",
                    "echo $$ > pid-$GRIDCAST_RANK; exec $0", self.program("says_when_whole")]

        launchers = [self.spawn(*command(machine)) for machine in range(3)]
        launchers[2].must_say("[2] whole")
        os.kill(int((self.folder / "pid-2").read_text()), signal.SIGKILL)
        launchers[2].must_say("SIGKILL")
        self.assertEnds(self.spawn("sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@" > /dev/null 2>&1', "sh", *command(2, *self.rejoin())))
        self.assertTrue(launchers[2].says("[2] whole again"), launchers[2].output())


class WhatALauncherInherits(JobTest):
    def test_blocked_signals_do_not_hide_the_ranks_ends(self):
        self.assertEnds(self.spawn("env", "--block-signal=CHLD", GRIDCAST, "run", "--grid", "1x2", "--", "sleep", "0.2"))

    def test_output_that_reaches_the_limit_on_files_does_not_end_the_job(self):
        limit = 1 << 30
        with open(self.folder / "out", "wb") as out:
            out.seek(limit)
            job = self.spawn("prlimit", f"--fsize={limit}", GRIDCAST, "run", "--grid", "1x1", "--", "sh", "-c",
                             "echo lost; until [ -e told ]; do sleep 0.05; done; touch finished", stdout=out)
        self.assertTrue(job.says("cannot write standard output"), job.output())
        (self.folder / "told").touch()
        self.assertEnds(job, 1)
        self.assertTrue((self.folder / "finished").exists())


class Restarts(JobTest):
    def after_a_death_with_code_0(self, *arguments):
        job = self.launch("--grid", "3x3", "--restarts", 1, "--evict-silent=false", "--event-log", "events", "--",
                          self.program("dies_with_zero"), *arguments)
        self.events = self.folder / "events"
        wait_until(lambda: self.events.exists() and '"end"' in self.events.read_text(), "the first death")
        return job

    def test_a_death_with_code_0_is_restarted_and_so_are_later_ones(self):
        job = self.after_a_death_with_code_0()
        (self.folder / "died").touch()
        self.assertEqual(self.assertEnds(job).count("both are back"), 9)

    def test_a_death_that_skips_exit_handlers_with_code_0_is_restarted(self):
        job = self.after_a_death_with_code_0("_exit")
        (self.folder / "died").touch()
        self.assertTrue(within(PATIENCE, lambda: '"rank":4,"node":4,"start":1' in self.events.read_text()))
        self.assertEqual(self.assertEnds(job).count("both are back"), 9)

    def test_a_job_that_has_ended_with_code_0_is_not_run_again(self):
        for grid, ending in ("1x1", "_exit"), ("2x2", "return"), ("2x2", "never_joins"):
            job = self.launch("--grid", grid, "--restarts", 1, "--", self.program("ends_with_zero"), ending)
            self.assertEqual(self.assertEnds(job).count("began"), 1 if grid == "1x1" else 4, ending)

    def test_a_restarted_rank_may_save_its_state_after_an_eviction_while_the_others_finish(self):
        job = self.launch("--grid", "3x3", "--restarts", 1, "--evict-silent=false", "--", self.program("saves_after_an_eviction"))
        self.assertIn("[1] saved", self.assertEnds(job))

    def await_leavers(self, count):
        within(PATIENCE, lambda: len(list(self.folder.glob("gridcast-*/left-*"))) == count)

    def test_a_failure_after_leaving_does_not_kill_a_rank_that_saves_its_results(self):
        job = self.launch("--grid", "1x3", "--ranks-per-node", 2, "--restarts", 1, "--evict-silent=false", "--",
                          self.program("saves_after_leaving"))
        self.await_leavers(6)
        (self.folder / "fail").touch()
        job.must_say("exited with code 3")
        (self.folder / "save").touch()
        said = self.assertEnds(job, 3)
        self.assertEqual(said.count("saved"), 5, said)
        self.assertIn("1 rank failed; first, rank 1 ", said)

    def test_a_failure_after_leaving_keeps_its_code_if_the_restarts_find_no_job(self):
        job = self.launch("--grid", "1x3", "--restarts", 2, "--evict-silent=false", "--", "sh", "-c",
                          'mkdir ran-$GRIDCAST_RANK || export GRIDCAST_START_TIMEOUT=1s; exec $0', self.program("saves_after_leaving"))
        self.await_leavers(3)
        (self.folder / "fail").touch()
        job.must_say("did not come back in time")
        (self.folder / "save").touch()
        said = self.assertEnds(job, 3)
        self.assertEqual(said.count("saved"), 2, said)

    def test_a_rank_that_fails_after_leaving_is_restarted_for_the_next_job(self):
        # The others wait in their second join() for rank 3, which skips the first job in its second life.
        job = self.launch("--grid", "2x2", "--restarts", 1, "--evict-silent=false", "--", "sh", "-c",
                          '''if mkdir ran-$GRIDCAST_RANK; then "$0" return; touch out-$GRIDCAST_RANK; [ $GRIDCAST_RANK = 3 ] && exit 3; fi
                             until [ $(ls -d out-* | wc -l) = 4 ]; do sleep 0.05; done; GRIDCAST_JOB_NAME=second exec "$0" return''', self.program("ends_with_zero"))
        self.assertEqual(self.assertEnds(job).count("began"), 8)

    def test_ranks_that_all_fail_after_leaving_begin_afresh_on_several_machines(self):
        launchers = [self.launch("--grid", "3x1", "--restarts", 1, "--evict-silent=false", *self.cluster(machine, 3), "--", "sh", "-c",
                                 '"$0" return && ! mkdir failed-$GRIDCAST_RANK', self.program("ends_with_zero")) for machine in range(3)]
        for launcher in launchers:
            self.assertEqual(self.assertEnds(launcher).count("began"), 2)

    def with_a_failure_and_a_saver_on_every_node(self, savers_code):
        job = self.launch("--grid", "1x3", "--ranks-per-node", 2, "--restarts", 1, "--evict-silent=false", "--", "sh", "-c",
                          '''"$0" return && mkdir ran-$GRIDCAST_RANK || exit 0
                             until [ $(ls -d ran-* | wc -l) = 6 ]; do sleep 0.05; done
                             [ $((GRIDCAST_RANK % 2)) = 1 ] && exit 3; until [ -e save ]; do sleep 0.05; done; echo saved; exit $1''',
                          self.program("ends_with_zero"), savers_code)
        wait_until(lambda: job.output().count("is being restarted") == 3, "three restarts")
        (self.folder / "save").touch()
        return job

    def test_so_does_a_job_whose_ranks_that_were_waited_for_all_fail_too(self):
        said = self.assertEnds(self.with_a_failure_and_a_saver_on_every_node(4))
        self.assertEqual((said.count("saved"), said.count("began")), (3, 12), said)

    def test_but_not_one_in_which_they_finish(self):
        said = self.assertEnds(self.with_a_failure_and_a_saver_on_every_node(0), 3)
        self.assertEqual((said.count("saved"), said.count("began")), (3, 6), said)

    def with_a_restart_that_waits_for_rank_0(self):
        """All have left, and rank 1 has failed. The others write their results and end when end() says so."""
        job = self.launch("--grid", "2x1", "--ranks-per-node", 2, "--restarts", 1, "--evict-silent=false", "--event-log", "events", "--",
                          "sh", "-c", '''exec > result-$GRIDCAST_RANK; "$0" return > /dev/null; touch out-$GRIDCAST_RANK
                                         until [ -s code-$GRIDCAST_RANK ]; do sleep 0.05; done; echo saved; exit $(cat code-$GRIDCAST_RANK)''',
                          self.program("ends_with_zero"))
        wait_until(lambda: len(list(self.folder.glob("out-*"))) == 4, "all to leave")
        self.end(1, 3)
        job.must_say("is being restarted")
        return job

    def logged(self, event, log="events"):
        """The ranks of these events, so far."""
        lines = (self.folder / log).read_text().split("\n")[:-1]
        return sorted(it["rank"] for it in map(json.loads, lines) if it["event"] == event)

    def end(self, rank, code):
        (self.folder / f"code-{rank}").write_text(str(code))
        wait_until(lambda: rank in self.logged("end"), f"the end of rank {rank}")

    def check_that_nothing_is_run_again(self, *ends):
        job = self.with_a_restart_that_waits_for_rank_0()
        for rank, code in ends:
            self.end(rank, code)
        self.assertIn("1 rank failed; first, rank 1 ", self.assertEnds(job, 3))
        self.assertEqual(self.logged("start"), [0, 1, 2, 3])
        self.assertEqual((self.folder / "result-0").read_text(), "saved\n")

    def test_a_rank_that_was_waited_for_and_exits_with_0_is_not_run_again(self):
        self.check_that_nothing_is_run_again((0, 0), (2, 0), (3, 0))

    def test_a_restart_that_waits_is_given_up_once_another_nodes_rank_has_finished(self):
        self.check_that_nothing_is_run_again((2, 0), (0, 4), (3, 0))

    def test_a_job_all_of_whose_ranks_fail_after_leaving_begins_afresh(self):
        job = self.launch("--grid", "2x2", "--restarts", 1, "--evict-silent=false", "--", "sh", "-c",
                          '"$0" return && ! mkdir failed-$GRIDCAST_RANK', self.program("ends_with_zero"))
        self.assertEqual(self.assertEnds(job).count("began"), 8)

    def test_a_restart_waits_for_a_rank_that_has_left_until_it_joins_again(self):
        # Rank 0 leaves and takes back the note as the library does, for a rank that was evicted.
        script = """[ -e died ] && exec echo back; note=$GRIDCAST_MAILBOX/left-0
                    if [ $GRIDCAST_RANK = 1 ]; then until [ -e $note ]; do sleep 0.05; done; touch died; exit 3; fi
                    touch $note; until [ -e save ]; do sleep 0.05; done; echo saved; rm $note; exec sleep 1000"""
        job = self.launch("--ranks-per-node", 2, "--restarts", 1, "--", "sh", "-c", script)
        job.must_say("is being restarted")
        (self.folder / "save").touch()
        said = self.assertEnds(job)
        self.assertIn("[0] saved", said)
        self.assertIn("[0] back", said)

    def test_a_death_whose_restart_comes_too_late_gives_the_job_its_code(self):
        job = self.launch("--grid", "3x3", "--restarts", 1, "--evict-silent=false", "--",
                          self.program("saves_after_leaving"), "dies")
        job.must_say("is being restarted")
        self.await_leavers(8)
        (self.folder / "save").touch()
        self.assertIn("1 rank failed; first, rank 1 ", self.assertEnds(job, 3))

    def test_a_restart_that_never_gets_in_is_not_blamed_before_an_earlier_failure(self):
        # Rank 1 dies in the job, so rank 0 has been told of a later map when it fails.
        script = """[ $GRIDCAST_RANK = 1 ] && [ -e first-life ] && { until [ -e late ]; do sleep 0.05; done; exit 9; }
                    "$0" dies || exit; [ $GRIDCAST_RANK != 0 ] || { until [ -e fail ]; do sleep 0.05; done; exit 5; }"""
        launchers = [self.launch("--grid", "3x2", "--restarts", 1, "--evict-silent=false", *self.cluster(machine, 2), "--event-log", f"events-{machine}",
                                 "--", "sh", "-c", script, self.program("saves_after_leaving")) for machine in range(2)]
        launchers[0].must_say("is being restarted")
        (self.folder / "save").touch()
        # The first launcher restarts nothing once one of its ranks has finished.
        wait_until(lambda: 2 in self.logged("end", "events-0"), "a finish")
        (self.folder / "fail").touch()
        for launcher in launchers:
            launcher.must_say("exited with code 5")
        (self.folder / "late").touch()
        for launcher in launchers:
            self.assertIn("2 ranks failed; first, rank 1 ", self.assertEnds(launcher, 3))

    def test_an_evicted_rank_that_exits_with_0_does_not_turn_restarts_off(self):
        job = self.launch("--grid", "3x3", "--restarts", 1, "--evict-silent=false", "--event-log", "events", "--",
                          self.program("retires_before_a_crash"))
        events = self.folder / "events"
        wait_until(lambda: events.exists() and '"end"' in events.read_text(), "the evicted rank's end")
        (self.folder / "crash").touch()
        self.assertTrue(within(PATIENCE, lambda: '"rank":2,"node":2,"start":1' in events.read_text()), job.output())
        self.assertEqual(self.assertEnds(job).count("is back"), 1)

    def under_a_wrapper_that_hides_deaths(self, *flags):
        """It always exits with 0. While there is a file named "doomed", one rank is killed before it has joined."""
        return self.launch("--grid", "3x1", "--restarts", 2, "--evict-silent=false", *flags, "--", "sh", "-c",
                           '''sh -c 'rm doomed 2> /dev/null && kill -9 $$; echo $$ > pid-$GRIDCAST_RANK; exec $0' "$0" | cat''',
                           self.program("says_when_whole"))

    def test_a_restart_that_ends_with_0_before_it_has_joined_is_restarted_again(self):
        job = self.under_a_wrapper_that_hides_deaths()
        wait_until(lambda: job.output().count("] whole") == 3, "the job")
        (self.folder / "doomed").touch()
        os.kill(int((self.folder / "pid-2").read_text()), signal.SIGKILL)
        self.assertTrue(job.says("[2] whole again"), job.output())
        (self.folder / "enough").touch()
        self.assertEqual(self.assertEnds(job).count("rank 2 exited without leaving"), 2)

    def test_so_is_the_first_start_on_a_machine_that_came_back(self):
        launchers = [self.under_a_wrapper_that_hides_deaths(*self.cluster(machine, 3)) for machine in range(3)]
        wait_until(lambda: all("] whole" in it.output() for it in launchers), "the job")
        launchers[2].end()
        (self.folder / "doomed").touch()
        launchers[2] = self.under_a_wrapper_that_hides_deaths(*self.cluster(2, 3), *self.rejoin())
        self.assertTrue(launchers[2].says("[2] whole again"), launchers[2].output())
        (self.folder / "enough").touch()
        for launcher in launchers:
            self.assertEnds(launcher)

    def after_a_majority_is_killed(self, *arguments, restarts=2):
        job = self.launch("--grid", "3x3", "--restarts", restarts, "--isolation-timeout", "3s", "--start-timeout", "3600s",
                          "--evict-silent=false", "--event-log", "events", "--", self.program("saves_when_isolated"), *arguments)
        wait_until(lambda: job.output().count("joined") == 9, "the job")
        starts = map(json.loads, (self.folder / "events").read_text().splitlines())
        doomed = [it["pid"] for it in starts if it["rank"] < 5]
        for number in signal.SIGSTOP, signal.SIGKILL:  # So that no map is agreed between two deaths.
            for pid in doomed:
                os.kill(pid, number)
        return job

    def test_nodes_that_nobody_is_left_to_admit_are_not_restarted_again(self):
        self.assertEqual(self.assertEnds(self.after_a_majority_is_killed(), 137).count("saved"), 4)

    def test_they_are_if_the_rest_rejoin(self):
        job = self.after_a_majority_is_killed("rejoin")
        wait_until(lambda: job.output().count("rejoins") == 4, "the survivors")
        self.assertIsNone(job.exit_code(6), job.output())

    def test_but_not_if_their_restarts_are_used_up(self):
        self.assertEnds(self.after_a_majority_is_killed("rejoin", restarts=1), 137, seconds=20)

    def test_a_restart_has_the_settings_with_which_the_job_began(self):
        (self.folder / "settings.toml").write_text('bandwidth = "2Gbit/s"')
        job = self.launch("--grid", "3x3", "--restarts", 1, "--evict-silent=false", "--settings", "settings.toml", "--",
                          self.program("retires_before_a_crash"))
        job.must_say("retires")
        (self.folder / "settings.toml").write_text('bandwidth = "4Gbit/s"')
        (self.folder / "crash").touch()
        self.assertTrue(job.says("is back"), job.output())
        self.assertEnds(job)

    def test_a_restarted_rank_0_reads_its_input_file_again(self):
        (self.folder / "input").write_text("first\nsecond\n")
        with open(self.folder / "input") as given:
            job = self.launch("--grid", "1x1", "--restarts", 1, "--", "sh", "-c", 'read line; echo "$line"; ! mkdir died', stdin=given)
        self.assertEqual(self.assertEnds(job).count("[0] first"), 2, job.output())

    def far_apart(self, when, grid="2x2", machines=1, rank=0, flags=()):
        for name in "go", "enough":
            (self.folder / name).unlink(missing_ok=True)
        launchers = [self.launch("--grid", grid, "--restarts", 1, "--evict-silent=false", *self.cluster(machine, machines),
                                 *flags, "--", self.program("ends_far_apart"), when, rank) for machine in range(machines)]
        ranks = int(grid[0]) * int(grid[2])
        wait_until(lambda: sum(it.output().count("] began") for it in launchers) == ranks, "the job")
        (self.folder / "go").touch()
        return launchers

    def test_nor_is_one_whose_ranks_end_so_far_apart(self):
        for when, machines in ("first", 1), ("last", 1), ("last", 2):
            launchers = self.far_apart(when, machines=machines)
            launchers[-1].must_say("exited without leaving")
            self.assertIsNone(launchers[0].exit_code(2))
            (self.folder / "enough").touch()
            said = "".join(map(self.assertEnds, launchers))
            self.assertEqual((said.count("] began"), said.count("] is back")), (4, 0), said)

    def test_nor_is_it_if_its_last_rank_is_killed_and_restarted(self):
        launcher, = self.far_apart("last", "3x3", flags=("--event-log", "events", "--start-timeout", "3600s"))
        wait_until(lambda: launcher.output().count("exited without leaving") == 8, "the others' ends")
        starts = map(json.loads, (self.folder / "events").read_text().splitlines())
        os.kill(next(it["pid"] for it in starts if it["rank"] == 0), signal.SIGKILL)
        (self.folder / "enough").touch()
        self.assertEqual(self.assertEnds(launcher, 137).count("] began"), 9)

    def test_a_rank_that_the_others_miss_is_restarted_on_any_grid(self):
        for grid, machines, rank in ("2x2", 1, 0), ("1x2", 1, 1), ("3x1", 3, 0):
            launchers = self.far_apart("too_soon", grid, machines, rank)
            self.assertTrue(launchers[0].says(f"[{rank}] is back"), launchers[0].output())
            for launcher in launchers:
                launcher.end()
            self.port += 100

    def test_a_missed_rank_is_restarted_though_it_was_the_lower_of_two(self) -> None:
        (launcher,) = self.far_apart("too_soon", "1x2")
        self.assertTrue(launcher.says("[0] is back"), launcher.output())


class RestartsThatCannotFork(JobTest):
    def job(self, *flags, program):
        return self.launch(*flags, "--restarts", 1, "--evict-silent=false", "--", "env", "-u", "LD_PRELOAD", *program,
                           variables={"LD_PRELOAD": str(self.program("libfork_fails.so")),
                                      "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"})

    def test_the_job_goes_on_and_the_node_comes_back_later(self):
        job = self.job("--grid", "1x3", "--ranks-per-node", 2,
                       program=("sh", "-c", "echo $$ > pid-$GRIDCAST_RANK; exec $0", self.program("says_when_whole")))
        wait_until(lambda: job.output().count("] whole") == 6, "the job")
        (self.folder / "no-fork").touch()
        (self.folder / "one-more-fork").touch()
        os.kill(int((self.folder / "pid-4").read_text()), signal.SIGKILL)
        job.must_say("cannot start a process")
        (self.folder / "no-fork").unlink()
        (self.folder / "enough").touch()
        self.assertIn("[5] whole again", self.assertEnds(job))

    def test_the_death_fails_the_job_if_the_others_finish_first(self):
        script = ("if [ $GRIDCAST_RANK = 1 ]; then touch no-fork; exit 3; fi;"
                  "until [ -e enough ]; do sleep 0.05; done; echo finished")
        job = self.job("--grid", "1x2", program=("sh", "-c", script))
        job.must_say("cannot start a process")
        (self.folder / "enough").touch()
        self.assertIn("[0] finished", self.assertEnds(job, 3))

    def test_it_is_not_tried_for_ever(self):
        self.assertEnds(self.job("--start-timeout", "2s", program=("sh", "-c", "touch no-fork; exit 3")), 3)


class Blame(JobTest):
    def check_a_slow_death(self, *flags_of_machines):
        """Rank 1 leaves the others' call to fail, and is slow to end with 3. They give up with 1."""
        (self.folder / "save").touch()
        script = '"$0" dies && exit 1; until [ -e late ]; do sleep 0.05; done; exit 3'
        launchers = [self.launch("--grid", "2x2", "--evict-silent=false", *flags, "--", "sh", "-c", script,
                                 self.program("saves_after_leaving")) for flags in flags_of_machines]
        launchers[0].must_say("exited with code 1")
        (self.folder / "late").touch()
        for launcher in launchers:
            self.assertEnds(launcher, 3)

    def test_goes_to_a_rank_that_is_slow_to_die_and_not_to_those_that_follow(self):
        self.check_a_slow_death(self.cluster(0, 2), self.cluster(1, 2))

    def test_and_does_so_on_one_machine_too(self):
        self.check_a_slow_death([])


class ComingBack(JobTest):
    def on(self, machine, *flags):
        return self.launch("--grid", "3x2", "--evict-silent=false", *self.cluster(machine, 3), *flags, "--",
                           self.program("says_when_whole"))

    def test_the_right_command_takes_the_place_of_one_with_a_wrong_setting(self):
        launchers = [self.on(machine, "--latency", "30us") for machine in range(3)]
        wait_until(lambda: all(it.output().count("] whole") == 2 for it in launchers), "the job")
        launchers[2].end()
        wrong = self.on(2, *self.rejoin())
        wrong.must_say("exited with code 4")
        launchers[2] = self.on(2, *self.rejoin(), "--latency", "30us")
        self.assertTrue(launchers[2].says("] whole again"), launchers[2].output())
        self.assertIn("gives way", self.assertEnds(wrong, 143))
        (self.folder / "enough").touch()
        for launcher in launchers:
            self.assertEnds(launcher)


# journal/bugs/finished-job-waits-for-a-join.md
class WaitingToJoinAFinishedJob(JobTest):
    flags = "--start-timeout", "3600s", "--evict-silent=false"

    def test_a_machine_that_came_back_too_late_is_ended(self):
        def on(machine, *flags):
            script = "if [ -e late ]; then until [ -e go ]; do sleep 0.05; done; fi; exec $0"
            return self.launch("--grid", "3x1", *self.flags, *self.cluster(machine, 3), *flags, f"--event-log=events-{machine}", "--",
                               "sh", "-c", script, self.program("sums_its_input"))

        launchers = [on(machine) for machine in range(3)]
        for launcher in launchers:
            launcher.must_say("] joined")
        launchers[2].end()
        (self.folder / "late").touch()
        launchers[2] = on(2, *self.rejoin())
        launchers[2].must_say("this machine rejoins")
        (self.folder / "enough").touch()
        wait_until(lambda: all('"end"' in (self.folder / f"events-{machine}").read_text() for machine in range(2)), "the job's end")
        (self.folder / "go").touch()
        for launcher in launchers:
            self.assertEnds(launcher, 1)

    def with_a_second_program_that_one_rank_skips(self, rank, ranks_per_node):
        script = f""""$0" return; touch out-$GRIDCAST_RANK; until [ $(ls -d out-* | wc -l) = {3 * ranks_per_node} ]; do sleep 0.05; done
                     [ $GRIDCAST_RANK = {rank} ] && exec echo skips; TURN=2 exec "$0" return"""
        job = self.launch("--grid", "3x1", "--ranks-per-node", ranks_per_node, *self.flags, "--", "sh", "-c", script, self.program("ends_with_zero"))
        job.must_say("skips")
        return job

    def test_so_are_ranks_that_wait_in_a_second_join_for_one_that_has_finished(self):
        self.assertIn("the job was ended", self.assertEnds(self.with_a_second_program_that_one_rank_skips(1, ranks_per_node=1), 1))

    def test_so_they_are_if_its_node_has_other_ranks(self):
        self.assertEnds(self.with_a_second_program_that_one_rank_skips(2, ranks_per_node=2), 1, seconds=20)

    def test_so_is_a_restarted_rank_whose_nodes_other_rank_died_before_joining(self):
        script = "echo $$ > pid-$GRIDCAST_RANK; [ $GRIDCAST_RANK = 4 ] && [ -e doomed ] && exit 7; exec $0"
        job = self.launch("--grid", "3x1", "--ranks-per-node", 2, "--restarts", 1, *self.flags, "--", "sh", "-c", script,
                          self.program("sums_its_input"))
        wait_until(lambda: job.output().count("] joined") == 6, "the job")
        (self.folder / "doomed").touch()
        os.kill(int((self.folder / "pid-4").read_text()), signal.SIGKILL)
        job.must_say("exited with code 7")
        (self.folder / "enough").touch()
        wait_until(lambda: job.output().count("the sum is") == 4, "the job's end")
        self.assertIsNotNone(job.exit_code(20), job.output())


class AKilledLauncher(JobTest):
    def test_leaves_no_child_of_a_rank_that_began_a_session(self):
        rank = """import os, time
os.setpgid(0, os.getpgid(os.getppid()))
os.setsid()
launcher = os.getppid()
if os.fork() == 0:
    print("pids", launcher, os.getpid(), "said", flush=True)
time.sleep(1000)"""
        # It adopts the rank and never reaps it, so that the launcher's watcher is sure to find it still there.
        parent = """import ctypes, subprocess, sys, time
PR_SET_CHILD_SUBREAPER = 36
ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
launcher = subprocess.Popen(sys.argv[1:])
time.sleep(1000)"""
        job = self.spawn(sys.executable, "-c", parent, GRIDCAST, "run", "--", sys.executable, "-c", rank)
        job.must_say("said")
        launcher, child = map(int, job.output().partition("pids")[2].split()[:2])
        self.addCleanup(os.kill, child, signal.SIGKILL)
        os.kill(launcher, signal.SIGKILL)
        self.assertTrue(within(PATIENCE, lambda: ") Z" in Path(f"/proc/{child}/stat").read_text()))


class SplitByADeath(JobTest):
    def kill_the_middle(self, machines):
        launchers = [self.launch("--grid", "5x1", "--wrap", "false", "--evict-silent=false", *self.cluster(machine, machines), "--",
                                 "sh", "-c", "echo $$ > pid-$GRIDCAST_RANK; exec $0", self.program("says_when_whole"))
                     for machine in range(machines)]
        wait_until(lambda: sum(it.output().count("] whole") for it in launchers) == 5, "the job")
        os.kill(int((self.folder / "pid-2").read_text()), signal.SIGKILL)
        return launchers

    def test_the_job_is_ended(self):
        (launcher,) = self.kill_the_middle(1)
        self.assertIn("pieces that are all too small", self.assertEnds(launcher, 137))

    def test_but_not_if_the_command_can_be_run_again(self):
        launchers = self.kill_the_middle(5)
        self.assertIsNone(launchers[0].exit_code(6), launchers[0].output())
        self.assertEnds(self.launch(*self.rejoin(), *launchers[2].popen.args[2:]))
        (self.folder / "enough").touch()
        for launcher in launchers:
            self.assertEnds(launcher)


class FailFast(JobTest):
    def test_a_death_with_code_0_ends_the_job(self):
        for arguments, how in ((), "with a call open"), (("_exit",), "without leaving"):
            (self.folder / "died").unlink(missing_ok=True)
            events = self.folder / f"events-{len(arguments)}"
            job = self.launch("--grid", "3x3", "--fail-fast", "--evict-silent=false", "--event-log", events, "--",
                              self.program("dies_with_zero"), *arguments)
            wait_until(lambda: events.exists() and '"end"' in events.read_text(), "the death")
            (self.folder / "died").touch()
            self.assertIn(f"first, rank 4 on node 4 at (1,1) exited {how}", self.assertEnds(job, 1))

    # journal/bugs/fail-fast-ignores-a-death-with-zero.md
    def test_a_death_with_code_0_is_not_missed_if_the_others_end_at_once(self):
        job = self.launch("--grid", "2x2", "--fail-fast", "--evict-silent=false", "--", "sh", "-c",
                          '"$0"; touch ended-$GRIDCAST_RANK', self.program("dies_before_the_last_call"))
        wait_until(lambda: job.output().count("joined") == 4, "the job")
        job.signal(signal.SIGSTOP)  # So it asks nobody in time.
        (self.folder / "go").touch()
        wait_until(lambda: len(list(self.folder.glob("ended-*"))) == 4, "the ranks' ends")
        job.signal(signal.SIGCONT)
        self.assertEnds(job, 1)

    def test_all_machines_fail_for_such_a_death_though_no_survivor_is_on_its_machine(self) -> None:
        launchers = [self.launch("--grid", "4x1", "--fail-fast", "--evict-silent=false", *self.cluster(machine, 4), "--", "sh", "-c",
                                 '"$0"; touch ended-$GRIDCAST_RANK', self.program("dies_before_the_last_call"))
                     for machine in range(4)]
        for launcher in launchers:
            launcher.must_say("joined")
        launchers[3].signal(signal.SIGSTOP)
        (self.folder / "go").touch()
        wait_until(lambda: len(list(self.folder.glob("ended-*"))) == 4, "the ranks' ends")
        launchers[3].signal(signal.SIGCONT)
        for launcher in launchers:
            self.assertRegex(self.assertEnds(launcher, 1), "1 rank failed; first, rank 3 .* exited without leaving")

    def test_ranks_that_all_end_without_leaving_are_left_to_finish(self):
        (self.folder / "go").touch()
        job = self.launch("--grid", "2x2", "--fail-fast", "--evict-silent=false", "--event-log", "events", "--",
                          self.program("ends_far_apart"), "last", 0)
        events = self.folder / "events"
        wait_until(lambda: events.exists() and events.read_text().count('"end"') >= 3, "the others' ends")
        self.assertIsNone(job.exit_code(2))
        (self.folder / "enough").touch()
        self.assertEnds(job)


class FailFastOnSeveralMachines(JobTest):
    def machines(self, count, *flags):
        launchers = [self.launch("--grid", f"{count}x1", "--fail-fast", *flags, *self.cluster(machine, count), "--", "sh", "-c",
                                 "echo $$ > pid-$GRIDCAST_RANK; exec $0", self.program("says_when_whole"))
                     for machine in range(count)]
        for launcher in launchers:
            launcher.must_say("] whole")
        return launchers

    def assertEnded(self, launchers):
        for launcher in launchers:
            self.assertIn("--fail-fast was given", self.assertEnds(launcher, 1))

    def test_ranks_that_die_with_their_launcher_end_the_job(self):
        *others, last = self.machines(2, "--evict-silent=false")
        last.signal(signal.SIGKILL)
        self.assertEnded(others)

    def test_so_they_do_if_its_command_is_run_again_at_once(self):
        *others, last = self.machines(3, "--evict-silent=false")
        last.signal(signal.SIGKILL)
        last.exit_code()
        self.spawn(*last.popen.args)
        self.assertEnded(others)

    def test_ranks_that_died_with_a_launcher_end_the_job_though_it_rejoins_at_once(self):
        *others, last = self.machines(3, "--evict-silent=false")
        last.end()
        self.launch(*self.rejoin(), *last.popen.args[2:])
        self.assertEnded(others)

    def test_so_do_those_of_an_interrupted_one(self):
        *others, last = self.machines(3, "--evict-silent=false")
        last.signal(signal.SIGINT)
        self.assertEnded(others)

    def test_so_do_those_of_a_machine_that_falls_silent(self):
        *others, last = self.machines(3, "--suspicion-timeout", "15s")
        last.signal(signal.SIGSTOP)
        os.kill(int((self.folder / "pid-2").read_text()), signal.SIGSTOP)
        self.assertEnded(others)

    def test_no_ranks_are_blamed_for_a_launcher_that_is_lost_before_it_has_any(self):
        def launch(machine):
            return self.launch("--grid", "3x1", "--fail-fast", "--evict-silent=false", *self.cluster(machine, 3), "--",
                               self.program("ends_with_zero"), "return")
        first, lost = launch(0), launch(1)
        for launcher in first, lost:
            launcher.must_say(f"have not come yet: {self.network}.3")
        lost.signal(signal.SIGKILL)
        self.assertNotIn("--fail-fast was given", self.assertEnds(first, 1))
        self.assertIn("nothing was started", first.output())
        for launcher in list(map(launch, range(3))):
            self.assertEnds(launcher)

    def test_a_launcher_that_is_only_paused_does_not(self):
        launchers = self.machines(3, "--evict-silent=false")
        launchers[2].signal(signal.SIGSTOP)
        launchers[0].must_say("has fallen silent")
        self.assertIsNone(launchers[0].exit_code(6), launchers[0].output())
        launchers[2].signal(signal.SIGCONT)
        for launcher in launchers[:2]:
            launcher.must_say("is back")
        (self.folder / "enough").touch()
        for launcher in launchers:
            self.assertEnds(launcher)


class PausedLaunchers(JobTest):
    def machines(self, count=3):
        launchers = [self.launch("--grid", f"{count}x1", *self.cluster(machine, count), "--", "sh", "-c",
                                 "echo up; until [ -e enough ]; do sleep 0.05; done") for machine in range(count)]
        for launcher in launchers:
            launcher.must_say("] up")
        return launchers

    def test_one_that_the_others_have_given_up_ends_with_their_code(self):
        *others, last = self.machines()
        last.signal(signal.SIGSTOP)
        (self.folder / "enough").touch()
        for launcher in others:
            self.assertIn("were lost", self.assertEnds(launcher, 1))
        last.signal(signal.SIGCONT)
        self.assertIn("were lost", self.assertEnds(last, 1))

    def test_so_do_two_that_were_paused_together(self):
        first, *others = self.machines()
        for launcher in others:
            launcher.signal(signal.SIGSTOP)
        (self.folder / "enough").touch()
        self.assertIn("were lost", self.assertEnds(first, 1))
        for launcher in others:
            launcher.signal(signal.SIGCONT)
        for launcher in others:
            self.assertEnds(launcher, 1)

    def test_so_does_one_that_hears_of_the_first_only_through_the_other(self) -> None:
        first, second, third = self.machines()
        third.signal(signal.SIGSTOP)
        self.assertIsNone(first.exit_code(7))  # It has hung up on the third by then.
        second.signal(signal.SIGSTOP)
        (self.folder / "enough").touch()
        self.assertIn("were lost", self.assertEnds(first, 1))
        third.signal(signal.SIGCONT)
        third.exit_code(3)  # It has found the first gone by then.
        second.signal(signal.SIGCONT)
        for launcher in second, third:
            self.assertEnds(launcher, 1)

    def test_all_may_be_paused_together_over_the_end(self):
        launchers = self.machines()
        for launcher in launchers:
            launcher.signal(signal.SIGSTOP)
        (self.folder / "enough").touch()
        self.assertIsNone(launchers[0].exit_code(17))
        for launcher in launchers:
            launcher.signal(signal.SIGCONT)
        for launcher in launchers:
            self.assertEnds(launcher)


class OneTaskARank(JobTest):
    def start_tasks(self, grid, count, *words):
        """As mpirun starts them, with two ranks a node."""
        return [self.launch("--grid", grid, "--ranks-per-node", 2, "--evict-silent=false", "--hosts", f"{self.network}.1",
                            "--port", self.port, "--key-file", self.key, *words,
                            variables={"OMPI_COMM_WORLD_SIZE": str(count), "OMPI_COMM_WORLD_LOCAL_SIZE": str(count),
                                       "OMPI_COMM_WORLD_RANK": str(task), "OMPI_COMM_WORLD_LOCAL_RANK": str(task)})
                for task in range(count)]

    def tasks(self, grid, count):
        launchers = self.start_tasks(grid, count, "--", "sh", "-c", "echo $$ > pid-$GRIDCAST_RANK; exec $0",
                                     self.program("barriers_until_told"))
        for rank, launcher in enumerate(launchers):
            launcher.must_say(f"[{rank}] joined")
        return launchers

    def test_a_job_that_has_lost_its_majority_is_ended(self):
        launchers = self.tasks("1x3", 6)
        kill_together([int((self.folder / f"pid-{rank}").read_text()) for rank in (2, 4)])
        said = "".join(self.assertEnds(launcher, 137) for launcher in launchers)
        self.assertIn("only 1 of the 3 nodes", said)

    def with_a_kill_of_node_1(self, first_to_die):
        """One rank dies as the library would kill it, had its node's other task struck a second early."""
        (self.folder / "faults.toml").write_text('fault = [{ kind = "kill", nodes = [1], after = "1s" }]')
        script = f"case $GRIDCAST_RANK in {first_to_die}) kill -9 $$;; 2|3) exec sleep 1000;; esac"
        return self.start_tasks("1x2", 4, "--faults", "faults.toml", "--", "sh", "-c", script)

    def test_a_kill_that_was_asked_for_is_no_failure_whichever_task_strikes_first(self):
        for launcher in self.with_a_kill_of_node_1(first_to_die=3):
            self.assertEnds(launcher)

    def test_but_that_of_another_node_is(self):
        for launcher in self.with_a_kill_of_node_1(first_to_die=1):
            self.assertEnds(launcher, 137)

    def test_status_and_stop_find_the_job(self):
        launchers = self.tasks("1x2", 4)
        self.assertIn("2 nodes", self.assertEnds(self.spawn(GRIDCAST, "status", "--patience", "5s")))
        other = self.launch("--grid", "1x1", "--", self.program("barriers_until_told"))
        other.must_say("joined")
        self.assertIn("several jobs run here", self.assertEnds(self.spawn(GRIDCAST, "stop"), 2))
        other.signal(signal.SIGTERM)
        self.assertEnds(other, 143)
        self.assertEnds(self.spawn(GRIDCAST, "stop"))
        for launcher in launchers:
            self.assertEnds(launcher, 143)


class StatusOfAStuckJob(JobTest):
    def assertStatusSays(self, flags, *texts):
        def says_all():
            self.status = self.spawn(GRIDCAST, "status", *flags)
            self.status.exit_code()
            return all(text in self.status.output() for text in texts)

        self.assertTrue(within(PATIENCE, says_all), self.status.output())

    def test_it_names_a_majority_that_has_been_restarted(self):
        job = self.ranks([self.program("says_when_whole")], "1x3", start_timeout="3600s").start()
        job.must_say(range(3), "whole")
        kill_together([job[1].pid, job[2].pid])
        for rank in 1, 2:
            job[rank].end()
        job.start([1, 2])
        self.assertStatusSays(("--addresses", job.variables["GRIDCAST_ADDRESSES"], "--key-file", self.key),
                              "no majority is left here, since 2 of 3 nodes have no vote", "node 2 at (0,2) answers, but has no vote")

    def test_it_names_a_rank_that_stays_in_its_custom_operation(self):
        self.launch("--grid", "2x2", "--evict-silent=false", "--", self.program("stays_in_its_operation"))
        self.assertStatusSays((), "rank 2 on node 2 at (1,0) has not returned from a custom operation of world")


class CheckOnSeveralMachines(JobTest):
    def setUp(self):
        super().setUp()
        (self.folder / "wrapper").write_text('touch probe-$GRIDCAST_RANK; exec "$@"')

    def check(self, machine, load_time, *flags):
        return self.spawn(GRIDCAST, "check", "--grid", "3x1", *self.cluster(machine, 3), "--load-time", load_time, *flags,
                          "--wrapper", "sh wrapper")

    def test_a_machine_that_is_started_again_ends_it_unfinished(self):
        launchers = [self.check(machine, "600s") for machine in range(3)]
        wait_until(lambda: all((self.folder / f"probe-{node}").exists() for node in range(3)), "the probes")
        self.assertIsNone(launchers[1].exit_code(2))
        launchers[1].signal(signal.SIGINT)
        self.assertEnds(launchers[1], 130)
        launchers[1] = self.check(1, "600s", *self.rejoin())
        for launcher in launchers:
            self.assertIn("was started again during the check", self.assertEnds(launcher, 1))

    def test_it_does_not_warn_that_equal_commands_differ(self):
        for launcher in [self.check(machine, "100ms") for machine in range(3)]:
            self.assertIsNotNone(launcher.exit_code())
            self.assertNotIn("differ on", launcher.output())


class BenchmarkWithANodeThatCannotReturn(JobTest):
    def bench(self, timesteps, faults, *flags):
        (self.folder / "workload.toml").write_text(f"""
            name = "locked out"
            seed = 1
            timesteps = {timesteps}
            grid = {{ shape = "2x2" }}
            step = [{{ op = "barrier" }}, {{ op = "compute", time = "100ms" }}]
            fault = [{faults}]""")
        return self.spawn(GRIDCAST, "bench", "workload.toml", *flags)

    def test_it_fails(self):
        # The second time, the node is to listen at an address that this machine does not have.
        (self.folder / "wrapper").write_text(
            'mkdir started-$GRIDCAST_RANK || export GRIDCAST_LISTEN=192.0.2.1; exec "$@"')
        job = self.bench(600, '{ kind = "restart", timestep = 1, nodes = [3] }', "--wrapper", "sh wrapper")
        self.assertIn("rank 3 could not join", self.assertEnds(job, 1))

    def exit_code_after(self, faults):
        # Node 0, which is no neighbour, holds the admission up for longer than node 3 may wait.
        job = self.bench(100, f'{faults}, {{ kind = "pause", timestep = 1, after = "4.9s", '
                         'duration = "2s", nodes = [0] }', "--simulate", "--start-timeout", "1s")
        if job.exit_code() is None or "rank 3 could not join" not in job.output():
            raise CannotRun(f"the node did not give up:\n{job.output()}")
        return job.exit_code()

    def test_it_fails_if_the_node_was_evicted_and_not_restarted(self):
        for fault in 'kind = "pause", duration = "5s"', 'kind = "restart", after = "5s"':
            self.assertEqual(self.exit_code_after(f"{{ {fault}, timestep = 1, nodes = [3] }}"), 1, fault)

    def test_it_fails_though_the_node_and_its_links_had_faults_that_are_over(self):
        links = "timestep = 1, links = [[1, 3], [3, 2]]"
        self.assertEqual(self.exit_code_after(
            f'{{ kind = "cut", {links} }}, {{ kind = "heal", after = "1s", {links} }}, '
            '{ kind = "pause", timestep = 1, duration = "1s", nodes = [1, 2, 3] }, '
            '{ kind = "restart", timestep = 1, after = "5s", nodes = [3] }'), 1)

    def test_it_is_no_problem_if_the_node_hears_of_the_jobs_end_before_its_launcher(self):
        (self.folder / "workload.toml").write_text(
            'name = "late"\nseed = 1\ntimesteps = 30\ngrid = { shape = "3x1" }\n'
            'step = [{ op = "barrier" }, { op = "compute", time = "100ms" }]\n')
        (self.folder / "wrapper").write_text(
            'echo $$ > pid-$GRIDCAST_RANK; [ $GRIDCAST_RANK = 2 ] && export GRIDCAST_STRIKE=stop:prepared:10; exec "$@"')
        launchers = [self.spawn(GRIDCAST, "bench", "workload.toml", *self.cluster(machine, 3), "--wrapper", "sh wrapper",
                                "--json", f"result-{machine}.json") for machine in range(3)]

        def pid(rank):
            return int((self.folder / f"pid-{rank}").read_text())

        def state(rank):
            try:
                return Path(f"/proc/{pid(rank)}/stat").read_text().rpartition(") ")[2][0]
            except (OSError, ValueError):
                return None

        wait_until(lambda: state(2) == "T", "rank 2 to stop")
        launchers[2].signal(signal.SIGSTOP)
        wait_until(lambda: state(0) is None and state(1) is None, "the others to end")
        os.kill(pid(2), signal.SIGCONT)
        within(10, lambda: state(2) == "Z")  # Its launcher may have to read before it can end.
        launchers[2].signal(signal.SIGCONT)
        self.assertIsNotNone(launchers[2].exit_code())
        problems = json.loads((self.folder / "result-2.json").read_text())["problems"]
        self.assertNotIn("the job has ended", str(problems))

    def test_it_passes_if_the_faults_have_cut_an_evicted_node_off(self):
        self.assertEqual(self.exit_code_after(
            '{ kind = "pause", timestep = 1, duration = "5s", nodes = [3] }, '
            '{ kind = "cut", timestep = 1, after = "5.5s", links = [[1, 3], [2, 3]] }'), 0)

    def test_it_passes_if_the_faults_have_cut_the_node_off(self):
        job = self.bench(300, '{ kind = "cut", timestep = 1, links = [[1, 3], [2, 3]] }, '
                         '{ kind = "restart", timestep = 1, nodes = [3] }', "--simulate", "--start-timeout", "10s")
        if "rank 3 could not join" not in self.assertEnds(job):
            raise CannotRun(f"the node did not give up:\n{job.output()}")


class Starting(JobTest):
    def test_a_rank_that_dies_inside_join_ends_the_job(self):
        script = f"""case $GRIDCAST_RANK in
                       0) "$0" & until [ -e $GRIDCAST_MAILBOX/joining-0 ]; do sleep 0.05; done; kill -9 $!; wait; touch dead; exit 7;;
                       3) until [ -e dead ]; do sleep 0.05; done;;
                     esac; exec "$0" """
        job = self.launch("--grid", "2x2", "--start-timeout", "3600s", "--", "sh", "-c", script, self.program("endless_barriers"))
        self.assertIn("rank 0 exited with code 7 before it joined", self.assertEnds(job, 7))

    def test_such_a_death_is_no_finish_though_a_wrapper_exits_with_0(self):
        def on(machine, *flags):
            script = """if [ $GRIDCAST_RANK = 2 ] && mkdir died; then
                          "$0" & until [ -e $GRIDCAST_MAILBOX/joining-2 ]; do sleep 0.05; done; kill -9 $!; wait; exit 0
                        fi; until [ -e go ]; do sleep 0.05; done; exec "$0" """
            return self.launch("--grid", "3x1", "--evict-silent=false", *self.cluster(machine, 3), *flags, f"--event-log=events-{machine}", "--",
                               "sh", "-c", script, self.program("sums_its_input"))

        launchers = [on(machine) for machine in range(3)]
        events = self.folder / "events-2"
        wait_until(lambda: events.exists() and '"end"' in events.read_text(), "the death")
        self.assertEnds(on(2, *self.rejoin()))  # Once a rank has finished, this restarts nothing.
        (self.folder / "enough").touch()
        (self.folder / "go").touch()
        for launcher in launchers:
            self.assertIn("the sum is 3\n", self.assertEnds(launcher))

    def test_the_settings_file_may_be_dev_null(self):
        self.assertEnds(self.launch("--settings", "/dev/null", "--", "true"))

    def test_the_settings_file_may_name_the_state_folder_and_the_key(self):
        (self.folder / "settings.toml").write_text(f'state = "kept"\nkey_file = "{self.key}"')
        script = f"cmp $GRIDCAST_KEY_FILE {self.key} && [ $GRIDCAST_STATE -ef kept ]"
        self.assertEnds(self.launch("--settings", "settings.toml", "--", "sh", "-c", script))


class AMachineWhoseOwnNameIsLoopback(JobTest):
    def free_ports(self, count=4):
        """The first of so many that nobody has on any address, away from those of other tests."""
        while True:
            first = random.randint(5000, 6900)
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                for port in range(first, first + count):
                    stack.enter_context(socket.socket()).bind(("", port))
                return first

    def test_its_nodes_listen_where_a_variable_or_the_file_says(self):
        own = f"{self.network}.7"
        (self.folder / "settings.toml").write_text(f'listen = "{own}"')
        # The launcher takes 0.0.0.0 for another machine's address, but calls to it stay on this one.
        for flags, variables, seen in (((), {"GRIDCAST_LISTEN": own}, own), (("--settings", "settings.toml"), {}, "file"),
                                       ((), {}, "0.0.0.0")):
            port = self.free_ports()
            launchers = [self.launch("--grid", "2x1", "--dead", 1, "--hosts", f"{self.network}.1,0.0.0.0", "--machine", machine, "--port", port,
                                     "--key-file", self.key, *flags, "--", "sh", "-c", "echo ${GRIDCAST_LISTEN:-file}",
                                     variables=variables) for machine in range(2)]
            self.assertIn(f"[0] {seen}\n", self.assertEnds(launchers[0]))
            self.assertEnds(launchers[1])

    def test_and_call_each_other_there(self):
        port = self.free_ports(6)
        launchers = [self.launch("--grid", "2x2", "--dead", "2,3", "--hosts", f"{self.network}.1,0.0.0.0", "--machine", machine,
                                 "--port", port, "--key-file", self.key, "--start-timeout", "60s", "--", self.built("examples/sum_cpp"),
                                 variables={"GRIDCAST_LISTEN": f"{self.network}.7"}) for machine in range(2)]
        for launcher in launchers:
            self.assertEnds(launcher)


class ListenOnOneMachine(JobTest):
    def sum(self, *flags, **options):
        return self.launch("--grid", "2x2", "--transport", "tcp", "--evict-silent=false", *flags, "--", self.built("examples/sum_cpp"), **options)

    def test_jobs_run_side_by_side_wherever_they_listen(self):
        own = f"{self.network}.7"
        for job in (self.sum("--listen", "0.0.0.0"), self.sum("--listen", "127.0.0.1"), self.sum("--listen", own),
                    self.sum(variables={"GRIDCAST_LISTEN": own})):
            self.assertEnds(job)

    def test_so_do_large_ones_that_start_together(self):
        command = "touch started-$0; until [ -e go ]; do sleep 1; done"
        jobs = [self.launch("--grid", "12x12", "--listen", f"{self.network}.7", "--", "sh", "-c", command, number) for number in range(6)]
        within(100, lambda: all((self.folder / f"started-{number}").exists() or job.exit_code(0) is not None
                                for number, job in enumerate(jobs)))
        (self.folder / "go").touch()
        for job in jobs:
            self.assertEnds(job)

    def test_all_its_ports_are_held_for_it_near_the_limit_on_open_files(self):
        command = '[ $GRIDCAST_RANK != 0 ] || { cp "$GRIDCAST_ADDRESSES" addresses; echo copied; }; exec sleep 1000'
        job = self.spawn("sh", "-c", 'ulimit -n 1024 && exec "$@"', "sh", GRIDCAST, "run", "--grid", "15x16",
                         "--listen", f"{self.network}.7", "--", "sh", "-c", command)
        job.must_say("copied")
        free = 0
        for place in (self.folder / "addresses").read_text().split():
            with socket.socket() as rival, contextlib.suppress(OSError):
                rival.bind((f"{self.network}.7", int(place.rpartition(":")[2])))
                free += 1
        self.assertEqual(free, 0)

    def test_nodes_are_called_where_they_listen_with_a_port_given_too(self):
        self.assertEnds(self.sum("--listen", f"{self.network}.7", "--port", self.port))


class BadInput(JobTest):
    def check_refused(self, reason, *flags):
        job = self.launch("--grid", "1x2", *flags, "--", "touch", "started")
        self.assertIn(reason, self.assertEnds(job, 2))
        self.assertFalse((self.folder / "started").exists())

    def test_an_address_to_listen_on_that_is_none(self):
        self.check_refused("is not a numeric address", "--listen", "nonsense")

    def test_hosts_with_empty_brackets(self):
        self.check_refused("no range", "--hosts", "a[0-2147483647][]")

    def test_files_with_no_end(self):
        for flag in "--settings", "--hosts", "--wiring", "--faults":
            self.check_refused("has no end", flag, "/dev/full")


if __name__ == "__main__":
    main()
