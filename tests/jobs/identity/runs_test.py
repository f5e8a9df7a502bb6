"""One job after another, with the same hosts and key, and machines that leave and come back."""
import json
import os
import re
import resource
import shutil
import signal
import time
import unittest

from harness import GRIDCAST, PATIENCE, JobTest, main, wait_until, within
from relay import Relay


class OnThreeMachines(JobTest):
    def on(self, machine, *flags, arguments=(), **options):
        return self.launch("--grid", "3x2", *self.cluster(machine, 3), *flags, "--",
                           self.program("sums_its_input"), *arguments, **options)

    def running(self, *flags):
        launchers = [self.on(machine, f"--event-log=events-{machine}", *flags) for machine in range(3)]
        wait_until(lambda: all(it.output().count("] joined") >= 2 for it in launchers), "the job")
        return launchers

    def stop_ranks_of(self, *machines):
        """So that none of these takes part in a map without the others."""
        for machine in machines:
            for line in (self.folder / f"events-{machine}").read_text().splitlines():
                os.kill(json.loads(line)["pid"], signal.SIGSTOP)

    def finish(self, launchers, total):
        (self.folder / "enough").touch()
        for launcher in launchers:
            self.assertIn(f"the sum is {total}\n", self.assertEnds(launcher))

    def assertKeptOut(self, launcher, why):
        within(PATIENCE, lambda: why in launcher.output() or "this machine rejoins" in launcher.output())
        self.assertIn(why, launcher.output())


class Runs(OnThreeMachines):
    def test_the_next_job_takes_in_no_leftover_rank_even_of_the_same_command(self):
        flags = "--isolation-timeout", "2s", "--restarts", 9
        *gone, leftover = self.running(*flags)
        self.stop_ranks_of(0, 1)
        for launcher in gone:
            launcher.end()
        wait_until(lambda: leftover.output().count("being restarted") >= 2, "the leftover's restarts")
        new = [self.on(machine, variables={"INPUT": "100"}) for machine in (0, 1)]
        for launcher in new:
            self.assertKeptOut(launcher, "is of an earlier run")
        leftover.signal(signal.SIGTERM)
        leftover.exit_code()
        self.finish([*new, self.on(2, variables={"INPUT": "100"})], 600)

    def test_a_lost_machine_comes_back_with_its_own_command_and_no_other(self):
        *others, lost = self.running()
        lost.end()
        stranger = self.on(2, *self.rejoin(), arguments=["other"])
        self.assertKeptOut(stranger, "another program or other arguments")
        stranger.end()
        back = self.on(2, *self.rejoin())
        self.assertTrue(within(PATIENCE, lambda: back.output().count("] joined") == 2), back.output())
        self.finish([*others, back], 6)

    def test_a_program_of_the_same_name_in_another_folder_is_another_job(self):
        *_, lost = self.running()
        lost.end()
        (self.folder / "sums_its_input").symlink_to(self.program("sums_its_input"))
        stranger = self.launch("--grid", "3x2", *self.cluster(2, 3), *self.rejoin(), "--", self.folder / "sums_its_input")
        self.assertKeptOut(stranger, "another program or other arguments")

    def test_the_same_command_on_all_machines_of_a_live_run_begins_no_job_and_says_so_on_each(self):
        *others, lost = self.running()
        lost.end()
        for machine in 0, 1:
            self.assertIn("launcher is already running here", self.assertEnds(self.on(machine), 2))
        back = self.on(2, *self.rejoin())
        self.assertTrue(back.says("this machine rejoins the running job"), back.output())
        self.assertTrue(within(PATIENCE, lambda: back.output().count("] joined") == 2), back.output())
        self.finish([*others, back], 6)

    def test_a_lost_machine_comes_back_though_one_rank_has_ended_well(self):
        def on(machine, *flags):
            # Without its note, rank 0 counts as finished, though it never left.
            script = ("[ $GRIDCAST_RANK = 0 ] && export GRIDCAST_STRIKE=kill:prepared:3; $0; "
                      "rm -f $GRIDCAST_MAILBOX/member-$GRIDCAST_RANK; exit 0")
            return self.launch("--grid", "3x3", *self.cluster(machine, 3), *flags, f"--event-log=events-{machine}",
                               "--", "sh", "-c", script, self.program("sums_its_input"))

        launchers = [on(machine) for machine in range(3)]
        launchers[0].must_say("] joined")
        wait_until(lambda: '"end"' in (self.folder / "events-0").read_text(), "rank 0 to end")
        launchers[2].end()
        back = launchers[2] = on(2, *self.rejoin())
        self.assertTrue(within(PATIENCE, lambda: back.output().count("] joined") == 3), back.output())
        self.finish(launchers, 8)

    def test_the_next_job_inherits_no_success_from_one_that_is_finishing(self):
        def on(machine, code):
            script = "echo up; [ $GRIDCAST_RANK = 0 ] && until [ -e go ]; do sleep 0.05; done; exit $CODE"
            return self.launch("--grid", "2x2", *self.cluster(machine, 2), "--event-log", f"events-{machine}",
                               "--", "sh", "-c", script, variables={"CODE": str(code)})

        leftover, gone = on(0, 0), on(1, 0)
        leftover.must_say("] up")
        wait_until(lambda: '"end"' in (self.folder / "events-0").read_text(), "a rank to finish")
        gone.must_say("] up")
        gone.end()
        new = on(1, 3)
        within(PATIENCE, lambda: "earlier run" in new.output() or "] up" in new.output())
        self.assertIn("is of an earlier run", new.output())
        (self.folder / "go").touch()
        leftover.signal(signal.SIGTERM)
        leftover.exit_code()
        for launcher in on(0, 3), new:
            self.assertEnds(launcher, 3)

    def test_a_leftover_node_does_not_end_another_jobs_start(self):
        job = self.ranks([self.program("sums_its_input")], "1x2", job_name="new")
        job.start([0], {"GRIDCAST_JOB_NAME": "old"}).start([1])
        self.assertTrue(job[1].says("a call went astray"), job.output())
        job[0].end()
        self.assertTrue(job.start([0]).all_say([0, 1], "joined"), job.output())

    def test_the_status_of_a_job_that_has_ended_is_not_the_next_ones(self):
        def run(state):
            return self.launch("--grid", "1x2", *self.cluster(0, 1), "--state", state, "--",
                               self.program("sums_its_input"))

        def status(state):
            return self.spawn(GRIDCAST, "status", state, "--patience", "5s" if state == "first" else "1s")

        first = run("first")
        first.must_say("joined")
        self.finish([first], 2)
        (self.folder / "enough").unlink()
        run("second").must_say("joined")
        wait_until(lambda: status("second").exit_code() == 0, "the second job's status")
        stale = status("first")
        self.assertNotEqual(stale.exit_code(), 0, stale.output())
        self.assertIn("another job runs there", stale.output())


class BeforeTheFirstMap(JobTest):
    """On two machines, whose ranks do not join until the file `go` exists."""

    def on(self, machine, *flags, **options):
        script = "echo up; until [ -e go ]; do sleep 0.05; done; exec $0"
        return self.launch("--grid", "2x1", *self.cluster(machine, 2), *flags, f"--event-log=events-{machine}",
                           f"--state=state-{machine}", "--", "sh", "-c", script, self.program("sums_its_input"), **options)

    def both(self):
        launchers = self.on(0), self.on(1)
        for launcher in launchers:
            launcher.must_say("] up")
        return launchers

    def test_a_launcher_that_was_frozen_while_its_run_ended_takes_in_no_new_machine(self):
        ends, frozen = self.both()
        frozen.signal(signal.SIGSTOP)
        ends.must_say("has fallen silent")
        self.spawn(GRIDCAST, "stop", "state-0").exit_code()
        ends.exit_code()
        new = self.on(0, variables={"INPUT": "100"})
        frozen.signal(signal.SIGCONT)
        within(PATIENCE, lambda: "is of an earlier run" in new.output() or "] up" in new.output())
        self.assertIn("is of an earlier run", new.output())

    def test_a_machine_that_was_seen_to_die_comes_back_much_later_and_adds_to_its_log(self):
        stays, dies = self.both()
        dies.end()
        stays.must_say("has fallen silent")
        back = self.on(1, *self.rejoin())
        self.assertTrue(back.says("] up"), back.output())
        (self.folder / "go").touch()
        (self.folder / "enough").touch()
        for launcher in stays, back:
            self.assertIn("the sum is 2\n", self.assertEnds(launcher))
        self.assertEqual((self.folder / "events-1").read_text().count('"event":"start"'), 2)


class BeforeTheFirstMapOnFourMachines(JobTest):
    def on(self, machine, *flags, **options):
        script = "echo up; until [ -e go ]; do sleep 0.05; done; exec $0"
        return self.launch("--grid", "4x1", "--evict-silent=false", *self.cluster(machine, 4), *flags, f"--state=state-{machine}",
                           "--", "sh", "-c", script, self.program("sums_its_input"), **options)

    def all_four(self):
        launchers = [self.on(machine) for machine in range(4)]
        for launcher in launchers:
            launcher.must_say("] up")
        return launchers

    def stop_unheard(self, stops, others):
        """On the last machine."""
        for launcher in others:
            launcher.signal(signal.SIGSTOP)
        for number in range(len(others)):
            stops.must_say(f"{self.network}.{number + 1} has fallen silent")
        self.spawn(GRIDCAST, "stop", "state-3").exit_code()
        stops.exit_code()
        for launcher in others:
            launcher.signal(signal.SIGCONT)

    def assertLastIsKeptOut(self):
        new = self.on(3, variables={"INPUT": "100"})
        within(PATIENCE, lambda: "is of an earlier run" in new.output() or "] up" in new.output())
        self.assertFalse(new.says("] up", 3), new.output())  # Any one of the others could let it in.
        self.assertIn("is of an earlier run", new.output())

    def test_a_launcher_that_has_just_come_back_does_not_let_the_next_job_in(self):
        first, second, leaves, stops = self.all_four()
        leaves.signal(signal.SIGINT)
        leaves.exit_code()
        for launcher in first, second:
            launcher.must_say("was interrupted")
        self.stop_unheard(stops, [first, second])
        self.on(2, *self.rejoin()).must_say("] up")
        self.assertLastIsKeptOut()

    def test_nor_do_most_of_the_machines_if_they_have_missed_a_stop(self):
        *others, stops = self.all_four()
        self.stop_unheard(stops, others)
        self.assertLastIsKeptOut()

    def test_two_that_were_seen_to_go_both_come_back(self):
        launchers = self.all_four()
        launchers[2].signal(signal.SIGINT)
        launchers[2].exit_code()
        launchers[3].end()
        launchers[1].must_say("has fallen silent")
        launchers[2:] = self.on(2, *self.rejoin()), self.on(3, *self.rejoin())
        for launcher in launchers:
            self.assertTrue(launcher.says("] up"), launcher.output())
        (self.folder / "enough").touch()
        (self.folder / "go").touch()
        for launcher in launchers:
            self.assertIn("the sum is 4\n", self.assertEnds(launcher))


class Reruns(JobTest):
    def on(self, machine, *before, flags=()):
        script = "[ $GRIDCAST_RANK = 1 ] && mkdir crashed && exit 3; exec sleep 1000"
        return self.spawn(*before, GRIDCAST, "run", "--grid", "2x1", *self.cluster(machine, 2), *flags, "--",
                          "sh", "-c", script)

    def test_the_answer_comes_through_a_full_temporary_folder(self):
        first = self.on(1, "sh", "-c", 'trap "" XFSZ; exec "$@"', "sh")
        self.on(0).must_say("exited with code 3")
        resource.prlimit(first.pid, resource.RLIMIT_FSIZE, (0, 0))
        self.assertIn("has restarted", self.assertEnds(self.on(1, flags=self.rejoin())))
        self.assertIn("no node to restart", self.assertEnds(self.on(1, flags=self.rejoin()), 2))


class Gathering(JobTest):
    def test_a_launcher_with_another_key_is_still_named_once_it_has_given_up(self):
        ours = self.launch("--grid", "2x1", *self.cluster(0, 2), "--patience", f"{PATIENCE}s", "--", "true")
        self.key = self.folder / "other.key"
        self.key.touch(0o600)
        self.key.write_bytes(os.urandom(32))
        other = self.launch("--grid", "2x1", *self.cluster(1, 2), "--", "true")
        ours.must_say("has another key")
        other.signal(signal.SIGSTOP)
        time.sleep(1)  # A call then waits for its answer, as one may on a crowded host.
        other.end()
        said = ours.output().count("\n")
        wait_until(lambda: ours.output().count("\n") > said, "the next reminder")
        self.assertIn("has another key", ours.output().splitlines()[-1])


class Faults(JobTest):
    def test_those_that_are_due_together_strike_in_the_files_order(self):
        faults = [f'{{kind = "pause", after = "100ms", nodes = [{node}], duration = "1ms"}}' for node in range(9)]
        (self.folder / "faults.toml").write_text(f"fault = [{', '.join(faults)}]")
        job = self.launch("--grid", "3x3", "--faults", "faults.toml", "--", "sleep", 1000)
        wait_until(lambda: job.output().count("\n") >= 9, "the faults")
        self.assertEqual(re.findall(r"node (\d)", job.output()), list("012345678"))


class Leaving(OnThreeMachines):
    def test_a_job_whose_majority_was_interrupted_is_ended(self):
        stays, *leaving = self.running()
        self.stop_ranks_of(1, 2)
        for launcher in leaving:
            launcher.signal(signal.SIGINT)
        self.assertIn("no majority can ever form again", self.assertEnds(stays, 1))

    def test_a_stop_that_meets_a_launcher_as_it_leaves_ends_the_job_or_says_that_it_did_not(self):
        script = "trap 'echo told' TERM; echo up; while :; do sleep 0.05; done"
        stays, leaves = (self.launch("--grid", "2x1", *self.cluster(machine, 2), "--state", f"state-{machine}",
                                     "--", "sh", "-c", script) for machine in (0, 1))
        stays.must_say("] up")
        leaves.must_say("] up")
        leaves.signal(signal.SIGTERM)
        leaves.says("told")
        if self.spawn(GRIDCAST, "stop", "state-1").exit_code() == 0:
            self.assertEnds(stays, 143)

    def test_nor_does_it_say_so_if_its_launcher_is_ended_before_a_frozen_one_has_heard(self):
        for ending in signal.SIGTERM, signal.SIGKILL:
            self.port += 100
            script = "trap 'echo told' TERM; echo up; while :; do sleep 0.05; done"
            frozen, ends = (self.launch("--grid", "2x1", *self.cluster(machine, 2), "--state", f"state-{machine}",
                                        "--", "sh", "-c", script) for machine in (0, 1))
            frozen.must_say("] up")
            ends.must_say("] up")
            frozen.signal(signal.SIGSTOP)
            stop = self.spawn(GRIDCAST, "stop", "state-1")
            ends.says("told")
            ends.signal(ending)
            self.assertIn("could not be reached", self.assertEnds(stop, 1))
            frozen.end()

    def test_a_reset_at_the_end_leaves_the_launchers_with_one_exit_code(self):
        net = self.network
        relays = [Relay(self, (f"{net}.1{at + 1}", self.port + at), (f"{net}.{at + 1}", self.port + at))
                  for at in (0, 1)]
        script = "echo up; while [ $GRIDCAST_RANK = 1 -a ! -e end ]; do sleep 0.02; done"
        launchers = [self.launch("--grid", "1x2", "--hosts", hosts, "--machine", machine, "--port", self.port,
                                 "--job-name", "job", "--key-file", self.key, "--", "sh", "-c", script)
                     for machine, hosts in enumerate([f"{net}.1,{net}.12", f"{net}.11,{net}.2"])]
        for launcher in launchers:
            launcher.must_say("] up")
        time.sleep(1)  # Until machine 1 knows that machine 0 is idle, the last word is not its own.
        for relay in relays:
            relay.lose_what_is_sent()
        (self.folder / "end").touch()
        launchers[1].exit_code(1)
        for relay in relays:
            relay.break_those()
        for launcher in launchers:
            self.assertEnds(launcher, 0)


class Verdicts(OnThreeMachines):
    def one_fails_and_its_launcher_tells_last(self, *arguments):
        launchers = [self.launch("--grid", "3x2", *self.cluster(machine, 3), f"--event-log=events-{machine}",
                                 "--", self.program("all_give_up"), *arguments) for machine in range(3)]
        wait_until(lambda: all(it.output().count("] joined") == 2 for it in launchers), "the job")
        launchers[2].signal(signal.SIGSTOP)
        (self.folder / "crash").touch()
        wait_until(lambda: any('"end"' in (self.folder / f"events-{at}").read_text() for at in (0, 1)), "an end")
        launchers[2].signal(signal.SIGCONT)
        return launchers

    def test_every_launcher_blames_the_rank_that_failed_first(self):
        for launcher in self.one_fails_and_its_launcher_tells_last():
            self.assertIn("first, rank 5 ", self.assertEnds(launcher, 7))

    def test_every_launcher_ends_with_the_code_of_the_first_abort(self):
        for launcher in self.one_fails_and_its_launcher_tells_last("abort"):
            self.assertIn("rank 5 called abort(7)", self.assertEnds(launcher, 7))

    def test_an_earlier_exit_with_0_does_not_make_a_later_failure_good(self):
        def on(machine, *flags):
            script = "trap 'exit 0' TERM; $0 & wait $! && [ ! -e fail-$GRIDCAST_RANK ] || exit 3"
            return self.launch("--grid", "3x2", *self.cluster(machine, 3), *flags, "--", "sh", "-c", script,
                               self.program("sums_its_input"))

        launchers = [on(machine) for machine in range(3)]
        wait_until(lambda: all(it.output().count("] joined") == 2 for it in launchers), "the job")
        launchers[2].signal(signal.SIGTERM)
        launchers[2].exit_code()
        (self.folder / "fail-4").touch()
        launchers[2] = on(2, *self.rejoin())
        wait_until(lambda: launchers[2].output().count("] joined") == 2, "the machine to rejoin")
        (self.folder / "enough").touch()
        for launcher in launchers:
            self.assertEnds(launcher, 3)

    def test_a_machine_that_comes_back_counts_what_it_reported_before(self):
        (self.folder / "workload.toml").write_text(
            'name = "rest"\nseed = 1\ntimesteps = 1000000\ngrid = { shape = "3x2" }\n'
            'step = [{ op = "allreduce", bytes = "1kB" }, { op = "compute", time = "100ms" }]\n')

        def on(machine, *flags):
            return self.spawn(GRIDCAST, "bench", "workload.toml", *self.cluster(machine, 3), *flags, "--json",
                              f"result-{machine}.json", "--state", f"state-{machine}")

        def result(machine):
            return json.loads((self.folder / f"result-{machine}.json").read_text())

        launchers = [on(machine) for machine in range(3)]
        launchers[0].must_say("timestep 3")
        launchers[2].end()
        launchers[2] = on(2, *self.rejoin())
        launchers[2].must_say("this machine rejoins")
        self.assertEnds(self.spawn(GRIDCAST, "stop", "state-0"))
        for launcher in launchers:
            self.assertEnds(launcher, 143)
        # Ranks report their CPU time along with their wrong results.
        self.assertEqual(len({result(machine)["cpu_seconds"] for machine in range(3)}), 1)

    def test_a_machine_that_comes_back_strikes_no_past_fault_again_but_keeps_its_cuts(self):
        (self.folder / "faults.toml").write_text(
            'fault = [{kind = "pause", after = "0s", nodes = [4], duration = "10ms"},\n'
            '         {kind = "cut", after = "0s", links = [[4, 5]]}]\n')
        *others, lost = self.running("--faults", "faults.toml")
        lost.must_say("cut")
        lost.end()
        back = self.on(2, *self.rejoin(), "--faults", "faults.toml", "--state", "state")
        wait_until(lambda: back.output().count("] joined") == 2, "the machine to rejoin")
        self.assertNotIn("pause", back.output())

        def is_cut():
            status = self.spawn(GRIDCAST, "status", "state")
            return status.exit_code() == 0 and "is cut" in status.output()

        self.assertTrue(within(PATIENCE, is_cut))
        self.finish([*others, back], 6)


class Directions(JobTest):
    def sleeper(self, *flags, **options):
        job = self.launch(*flags, "--", "sh", "-c", "echo up; exec sleep 1000", **options)
        job.must_say("] up")
        return job

    @unittest.skipIf(os.geteuid() != 0, "only root can give a file to another user")
    def test_stop_follows_none_that_another_user_has_planted(self):
        other = self.sleeper("--state", "other")
        (self.folder / "shared").mkdir()
        planted = self.folder / "shared/gridcast-job"
        for plant in shutil.copy, os.symlink:
            plant(self.folder / "other/gridcast-job", planted)
            os.lchown(planted, 54322, 54322)
            self.assertIn("another user's", self.assertEnds(self.spawn(GRIDCAST, "stop", "shared"), 2))
            planted.unlink()
        self.assertIsNone(other.exit_code(0))

    def test_a_job_is_found_when_tmp_is_set_and_tmpdir_is_not(self):
        (self.folder / "elsewhere").mkdir()
        variables = {name: value for name, value in os.environ.items() if name != "TMPDIR"}
        variables["TMP"] = str(self.folder / "elsewhere")
        self.sleeper(env=variables)
        # Others' jobs may run in /tmp too, so this must not be `stop`.
        status = self.spawn(GRIDCAST, "status", "--patience", "10ms", env=variables)
        status.exit_code()
        self.assertNotIn("no job of yours", status.output())

    def test_the_story_leaves_out_an_earlier_run_in_the_same_folder(self):
        def run(dying, *flags):
            script = f"[ $GRIDCAST_RANK = {dying} ] && export GRIDCAST_STRIKE=kill:prepared:1; exec $0"
            self.launch("--grid", "2x2", "--state", "state", *flags, "--", "sh", "-c", script,
                        self.program("sums_its_input")).exit_code()
            story = self.spawn(GRIDCAST, "story", "state")
            story.exit_code()
            return story.output()

        (self.folder / "enough").touch()
        wait_until(lambda: "node 3" in run(3), "a story")
        self.assertIn("holds no flight recording", run("none"))
        self.assertIn("From 4 recordings", run("none", "--trace", "true"))


if __name__ == "__main__":
    main()
