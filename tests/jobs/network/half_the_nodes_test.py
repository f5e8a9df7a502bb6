"""Exactly half of a job's nodes end, and are started again."""
import json
import os
import select
import shutil
import signal
import socket
import time
from pathlib import Path

from harness import GRIDCAST, PATIENCE, CannotRun, JobTest, known_issue, main, symptom, unsanitized, wait_until, within

WAITS = "half of the nodes have ended, and the rest wait for them"
KEPT_OUT = "is of an earlier run"
LET_IN = "this machine rejoins"


def freeze(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(task.read_text().rpartition(") ")[2][0] in "Tt" for pid in pids
                           for task in Path(f"/proc/{pid}/task").glob("*/stat")), "the ranks to stop")


def kill_together(pids):
    """All at one moment, as far as the others can tell."""
    freeze(pids)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


def has_an_answer(launcher):
    return any(text in launcher.output() for text in (KEPT_OUT, "cannot rejoin", LET_IN))


# journal/bugs/half-the-nodes-restart.md
lowest_half_cannot_return = known_issue(
    "lost job or node",
    trigger="Exactly half of the nodes end at once, the lowest live node among them. Its launcher ends too, "
            "or it was started without one.",
    effect="The job never runs again, even if they are restarted.",
    way_round="A [named run](named-runs.md) starts again from its checkpoint. Put under half of the nodes on "
              "each machine.")


class HalfTheNodes(JobTest):
    def runs_again(self, restarted):
        job = self.spawn(self.program("some_restart"), restarted)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return "ran again" in job.output()

    def test_restart_and_the_job_runs_again(self):
        if not self.runs_again(3):
            raise CannotRun("the job did not outlive the restart of a minority")
        self.assertTrue(self.runs_again(4), "no collective succeeded once four nodes of eight had restarted")

    def restart_by_hand(self, victim, command=None, **variables):
        job = self.ranks([self.program("says_when_whole")], "1x2").start()
        job.must_say([0, 1], "whole")
        job[victim].end()
        job.command = command or job.command
        job.start([victim], variables)
        self.assertTrue(job.all_say([victim, 1 - victim], "whole again"), job.output())

    def test_the_higher_of_two_is_restarted_by_hand(self):
        self.restart_by_hand(1)

    def test_so_is_one_in_a_new_container(self):
        container = ["unshare", "--user", "--map-current-user"]
        if self.spawn(*container, "true").exit_code() != 0:
            self.skipTest("it needs a user namespace")
        self.restart_by_hand(1, [*container, self.program("says_when_whole")], GRIDCAST_TRANSPORT="tcp")

    @lowest_half_cannot_return
    def test_restart_with_the_lowest_among_them_and_the_job_runs_again(self):
        with symptom("cannot join the job: .* no majority"):
            self.restart_by_hand(0, GRIDCAST_START_TIMEOUT="6s")

    def test_do_not_go_on_with_a_second_process_of_a_node_whose_first_still_runs(self):
        self.start_a_twin("says_when_whole")

    @unsanitized  # They stand in for the same function of the C library.
    def test_nor_with_one_in_an_exact_copy_of_its_running_kernel(self):
        self.start_a_twin("in_a_copied_kernel")

    def start_a_twin(self, program):
        job = self.ranks([self.program(program)], "1x2", job_name="twins", transport="tcp").start()
        job.must_say([0, 1], "whole")
        first, run = job[0], job.run()
        first.signal(signal.SIGSTOP)
        host, port = job.addresses[1]
        with socket.create_server((host, 0)) as free:
            Path(self.folder / "moved").write_text(f"{host}:{free.getsockname()[1]}\n{host}:{port}\n")
        job.start([0], {"GRIDCAST_ADDRESSES": str(self.folder / "moved"), "GRIDCAST_REJOIN": run, "GRIDCAST_START_TIMEOUT": "6s"})
        self.assertFalse(job[0].says("whole"), job.output())
        self.assertEnds(job[0], 4)
        self.assertNotIn("whole again", job.output())
        # Had the twin been let in, this would be a second side that goes on.
        job[1].end()
        job.start([1], {"GRIDCAST_REJOIN": run})
        first.signal(signal.SIGCONT)
        self.assertTrue(first.says("whole again"), first.output())


class HalfUnderALauncher(JobTest):
    grid = ("--grid", "2x2")

    def machine(self, number, *flags):
        return self.launch(*self.grid, *flags, "--event-log", f"events-{number}", "--",
                           self.program("says_when_whole"))

    def two_machines(self):
        launchers = [self.machine(number, *self.cluster(number, 2)) for number in (0, 1)]
        for launcher, rank in zip(launchers, (0, 2)):
            launcher.must_say(f"[{rank}] whole")
            launcher.must_say(f"[{rank + 1}] whole")
        return launchers

    def pids_of(self, machine, ranks):
        events = map(json.loads, (self.folder / f"events-{machine}").read_text().splitlines())
        return [event["pid"] for event in events if event["event"] == "start" and event["rank"] in ranks]

    def kill_ranks(self, machine, ranks):
        kill_together(self.pids_of(machine, ranks))

    def assertFinishes(self, *launchers):
        for launcher in launchers:
            self.assertTrue(launcher.says("whole again"), launcher.output())
        (self.folder / "enough").touch()
        for launcher in launchers:
            self.assertEnds(launcher)

    def test_are_restarted_by_it(self):
        launcher = self.machine(0, "--restarts", 1)
        for rank in range(4):
            launcher.must_say(f"[{rank}] whole")
        self.kill_ranks(0, (2, 3))
        self.assertFinishes(launcher)

    def test_are_awaited_until_a_restart_that_is_due(self):
        (self.folder / "faults.toml").write_text("".join(f'[[fault]]\nkind = "{kind}"\nafter = "{after}"\nnodes = [1]\n'
                                                         for kind, after in (("kill", "3s"), ("restart", "10s"))))
        self.grid = ("--grid", "1x2")
        launcher = self.machine(0, "--faults", "faults.toml")
        log = self.folder / "events-0"
        wait_until(lambda: launcher.exit_code(0) is not None or (log.exists() and '"restart"' in log.read_text()),
                   "the restart")
        (self.folder / "enough").touch()
        self.assertIn("[1] whole", self.assertEnds(launcher))

    def test_crash_and_the_command_is_run_again(self):
        launchers = self.two_machines()
        self.kill_ranks(1, (2, 3))
        self.assertTrue(launchers[0].says(WAITS), launchers[0].output())
        self.assertEnds(self.machine(1, *self.cluster(1, 2), *self.rejoin()))
        self.assertFinishes(*launchers)

    def test_crash_and_status_says_to_run_the_command_again(self):
        launchers = [self.machine(number, *self.cluster(number, 2), "--state", f"state-{number}") for number in (0, 1)]
        for rank in range(4):
            launchers[rank // 2].must_say(f"[{rank}] whole")
        self.kill_ranks(1, (2, 3))
        launchers[0].must_say(WAITS)
        advice = "If the other half has ended, bring it back"
        self.assertTrue(within(PATIENCE, lambda: self.spawn(GRIDCAST, "status", "state-0").says(advice)))

    def test_leave_with_their_machine_which_then_comes_back(self):
        self.grid = ("--grid", "2x1", "--ranks-per-node", 2)  # Two nodes might end a map apart.
        launchers = self.two_machines()
        launchers[1].signal(signal.SIGINT)
        self.assertEnds(launchers[1], 130)
        self.assertTrue(launchers[0].says(WAITS), launchers[0].output())
        self.assertFinishes(launchers[0], self.machine(1, *self.cluster(1, 2), *self.rejoin()))

    def test_with_the_lowest_among_them_crash_and_the_command_is_run_again(self) -> None:
        launchers = self.two_machines()
        self.kill_ranks(0, (0, 1))
        self.assertTrue(launchers[1].says(WAITS), launchers[1].output())
        self.assertEnds(self.machine(0, *self.cluster(0, 2), *self.rejoin()))
        self.assertFinishes(*launchers)

    def test_with_the_lowest_among_them_are_not_awaited_once_its_launcher_has_gone(self) -> None:
        launchers = self.two_machines()
        self.kill_ranks(0, (0, 1))
        launchers[1].must_say(WAITS)
        launchers[0].signal(signal.SIGINT)
        self.assertIn("only with the map's lowest node", self.assertEnds(launchers[1], 137))

    def test_with_the_lowest_among_them_are_restarted_by_the_only_launcher(self):
        self.grid = ("--grid", "1x2")
        launcher = self.machine(0, "--restarts", 1)
        for rank in range(2):
            launcher.must_say(f"[{rank}] whole")
        self.kill_ranks(0, (0,))
        wait_until(lambda: "whole again" in launcher.output() or launcher.exit_code(0) is not None, "an end")
        self.assertIn("whole again", launcher.output())

    def test_are_not_taken_for_ended_because_a_spare_machine_calls(self):
        self.call_from_a_spare_machine(names_the_run=False)

    def test_are_not_given_up_because_a_spare_machine_names_their_run(self):
        self.call_from_a_spare_machine(names_the_run=True)

    def call_from_a_spare_machine(self, names_the_run):
        self.grid = ("--grid", "2x1", "--job-name", "spared")
        launchers = [self.machine(number, *self.cluster(number, 2)) for number in (0, 1)]
        for rank, launcher in enumerate(launchers):
            launcher.must_say(f"[{rank}] whole")
        flags = self.rejoin() if names_the_run else []
        (cut_off,) = self.pids_of(1, [1])
        freeze([cut_off, launchers[1].pid])
        launchers[0].must_say("has fallen silent")
        # On loopback the spare cannot have the same address.
        spare = self.machine(2, "--hosts", f"{self.network}.1,{self.network}.3", *self.cluster(1, 2)[2:], *flags)
        spare.must_say(LET_IN if names_the_run else KEPT_OUT)
        self.assertIsNone(launchers[0].exit_code(10), launchers[0].output())
        self.assertNotIn("no majority can ever form", launchers[0].output())
        spare.end()
        launchers[1].signal(signal.SIGCONT)
        launchers[0].must_say("is back")
        (self.folder / "enough").touch()
        os.kill(cut_off, signal.SIGCONT)
        for launcher in launchers:
            self.assertEnds(launcher)

    def test_lose_power_with_their_machine_which_then_comes_back(self):
        self.grid = ("--grid", "2x1")
        launchers = [self.machine(number, *self.cluster(number, 2)) for number in (0, 1)]
        for rank, launcher in enumerate(launchers):
            launcher.must_say(f"[{rank}] whole")
        (lost,) = self.pids_of(1, [1])
        freeze([lost, launchers[1].pid])  # No socket closes.
        launchers[0].must_say("has fallen silent")
        ended = os.pidfd_open(lost)
        self.addCleanup(os.close, ended)
        os.kill(lost, signal.SIGKILL)
        select.select([ended], [], [], PATIENCE)
        launchers[1].end()
        back = self.machine(2, *self.cluster(1, 2), *self.rejoin())
        wait_until(lambda: "cannot rejoin" in back.output() or "whole again" in back.output() or
                   launchers[0].exit_code(0) is not None, "an answer")
        self.assertIn("whole again", back.output())

    def test_are_not_replaced_by_the_next_jobs_after_a_stop_that_the_rest_missed(self):
        def on(machine, **options):
            return self.launch("--grid", "2x1", *self.cluster(machine, 2), f"--event-log=events-{machine}",
                               f"--state=state-{machine}", "--", self.program("sums_its_input"), **options)

        misses, stops = on(0), on(1)
        for launcher in misses, stops:
            launcher.must_say("] joined")
        frozen = [*self.pids_of(0, [0]), misses.pid]
        freeze(frozen)
        stops.must_say("has fallen silent")
        self.spawn(GRIDCAST, "stop", "state-1").exit_code()
        stops.exit_code()
        (self.folder / "enough").touch()
        new = on(1, variables={"INPUT": "100"})
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
        wait_until(lambda: KEPT_OUT in new.output() or misses.exit_code(0) is not None, "an answer")
        self.assertNotIn("the sum is", misses.output())
        self.assertNotIn("this machine rejoins", new.output())

    def test_nor_are_they_on_the_word_of_a_launcher_that_has_just_come_back(self):
        def on(machine, *flags, **options):
            return self.launch("--grid", "3x1", "--evict-silent=false", *self.cluster(machine, 3), *flags, f"--event-log=events-{machine}",
                               f"--state=state-{machine}", "--", self.program("sums_its_input"), **options)

        misses, stops, leaves = on(0), on(1), on(2)
        for launcher in misses, stops, leaves:
            launcher.must_say("] joined")
        leaves.signal(signal.SIGINT)
        leaves.exit_code()
        for machine in 0, 1:
            wait_until(lambda: self.spawn(GRIDCAST, "status", f"state-{machine}").says("torus without node 2"), "a map without it")
        frozen = [*self.pids_of(0, [0]), misses.pid]
        freeze(frozen)
        stops.must_say("has fallen silent")
        self.spawn(GRIDCAST, "stop", "state-1").exit_code()
        stops.exit_code()
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
        on(2, *self.rejoin()).must_say("this machine rejoins")
        misses.exit_code(2)  # Meanwhile it finds the second machine's port closed.
        new = on(1, variables={"INPUT": "100"})
        wait_until(lambda: has_an_answer(new) or misses.exit_code(0) is not None, "an answer")
        self.assertNotIn("this machine rejoins", new.output())

    def next_job_after_resets(self, heals):
        """A firewall answers the launchers with resets. Then the first machine misses a stop. Returns what the next job says."""
        holder = self.spawn("unshare", "-n", "sh", "-c", "ip link set lo up && echo ready && exec sleep 1000")
        if not holder.says("ready") or not shutil.which("nft"):
            self.skipTest("it needs a network namespace and nft")
        inside = ("nsenter", "-t", holder.pid, "-n")

        def on(machine, **options):
            return self.spawn(*inside, GRIDCAST, "run", "--grid", "2x1", "--evict-silent=false", *self.cluster(machine, 2),
                              f"--event-log=events-{machine}", f"--state=state-{machine}", "--", self.program("sums_its_input"), **options)

        def nft(script):
            if self.spawn(*inside, "nft", script).exit_code() != 0:
                self.skipTest("the kernel has no such firewall")

        misses, stops = on(0), on(1)
        for launcher in misses, stops:
            launcher.must_say("] joined")
        frozen = [*self.pids_of(0, [0]), misses.pid]
        nft("add table ip t; add chain ip t c { type filter hook input priority 0; }; "
            f"add rule ip t c tcp dport {self.port}-{self.port + 1} reject with tcp reset")
        time.sleep(4)
        if heals:
            nft("flush ruleset")
            time.sleep(8)
        freeze(frozen)
        nft("flush ruleset")
        stops.must_say("has fallen silent")
        self.spawn(*inside, GRIDCAST, "stop", "state-1").exit_code()
        stops.exit_code()
        new = on(1, variables={"INPUT": "100"})
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
        wait_until(lambda: has_an_answer(new) or misses.exit_code(0) is not None, "an answer")
        return new.output()

    def test_nor_because_calls_to_their_launcher_were_once_refused(self):
        self.assertNotIn("this machine rejoins", self.next_job_after_resets(heals=True))

    def test_nor_if_the_cut_itself_began_with_resets(self):
        self.assertNotIn("this machine rejoins", self.next_job_after_resets(heals=False))

    def test_nor_does_a_majority_that_missed_a_stop_take_in_the_next_job(self):
        def on(machine, *flags, **options):
            return self.launch("--grid", "3x1", "--evict-silent=false", *self.cluster(machine, 3), *flags, f"--event-log=events-{machine}",
                               f"--state=state-{machine}", "--", self.program("sums_its_input"), **options)

        launchers = [on(machine) for machine in range(3)]
        for launcher in launchers:
            launcher.must_say("] joined")
        frozen = [pid for machine in (0, 1) for pid in (*self.pids_of(machine, [machine]), launchers[machine].pid)]
        freeze(frozen)
        launchers[2].must_say("has fallen silent")
        self.spawn(GRIDCAST, "stop", "state-2").exit_code()
        launchers[2].exit_code()
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
        new = on(2, variables={"INPUT": "100"})
        wait_until(lambda: has_an_answer(new), "an answer")
        self.assertNotIn("this machine rejoins", new.output())
        new.end()
        on(2, *self.rejoin()).must_say("this machine rejoins")

    @unsanitized
    def test_come_back_on_eight_machines_whichever_they_are(self):
        self.grid = ("--grid", "8x2", "--evict-silent=false")
        launchers = [self.machine(number, *self.cluster(number, 8)) for number in range(8)]
        for number, launcher in enumerate(launchers):
            launcher.must_say(f"[{2 * number}] whole")
            launcher.must_say(f"[{2 * number + 1}] whole")
        gone = 3, 5, 6, 7  # Among them are all that call the last.
        kill_together([pid for number in gone for pid in (launchers[number].pid, *self.pids_of(number, range(16)))])
        for launcher in launchers[:2]:
            launcher.must_say(f"{self.network}.8 has fallen silent")
        rejoin = self.rejoin()
        back = [self.machine(8 + number, *self.cluster(number, 8), *rejoin) for number in gone]
        wait_until(lambda: has_an_answer(back[-1]) or launchers[0].exit_code(0) is not None, "an answer")
        self.assertIn("this machine rejoins", back[-1].output())
        self.assertFinishes(*launchers[:3], launchers[4], *back)

    def test_are_awaited_though_a_machine_was_once_refused(self):
        self.come_back_twice(names_the_run=False)

    def test_are_awaited_though_a_machine_once_named_their_run_while_it_had_no_majority(self):
        self.come_back_twice(names_the_run=True)

    def come_back_twice(self, names_the_run):
        launchers = [self.machine(number, *self.cluster(number, 4)) for number in range(4)]
        for rank, launcher in enumerate(launchers):
            launcher.must_say(f"[{rank}] whole")
        flags = self.rejoin() if names_the_run else []
        (paused,), (lost,) = self.pids_of(2, [2]), self.pids_of(3, [3])
        freeze([paused, lost, launchers[2].pid, launchers[3].pid])
        for launcher in launchers[:2]:
            launcher.must_say(f"{self.network}.4 has fallen silent")
        # Nobody sees it go. And while machine 2 is silent, the job cannot be ended.
        ended = os.pidfd_open(lost)
        self.addCleanup(os.close, ended)
        os.kill(lost, signal.SIGKILL)
        select.select([ended], [], [], PATIENCE)
        launchers[3].end()
        early = self.machine(4, *self.cluster(3, 4), *flags)
        early.must_say(LET_IN if names_the_run else KEPT_OUT)
        early.end()
        for pid in (paused, launchers[2].pid):
            os.kill(pid, signal.SIGCONT)
        self.machine(5, *self.cluster(3, 4), *self.rejoin()).must_say("[3] whole again")
        kill_together([paused, *self.pids_of(5, [3])])
        self.assertTrue(launchers[0].says(WAITS), launchers[0].output())

    def test_are_awaited_though_a_machine_outside_the_map_is_refused(self):
        self.call_from_outside_the_map(names_the_run=False)

    def test_are_awaited_though_a_machine_outside_the_map_names_their_run(self):
        self.call_from_outside_the_map(names_the_run=True)

    def call_from_outside_the_map(self, names_the_run):
        self.grid = ("--grid", "3x1", "--evict-silent=false")
        launchers = [self.machine(number, *self.cluster(number, 3), "--state", f"state-{number}") for number in range(3)]
        for rank, launcher in enumerate(launchers):
            launcher.must_say(f"[{rank}] whole")
        freeze([launchers[2].pid])  # So nobody sees it go.
        self.kill_ranks(2, [2])
        for launcher in launchers[:2]:
            launcher.must_say(f"{self.network}.3 has fallen silent")
        launchers[2].end()
        wait_until(lambda: self.spawn(GRIDCAST, "status", "state-0").says("torus without node 2"), "a map without it")
        self.kill_ranks(1, [1])
        launchers[1].must_say("was ended by SIGKILL")
        launchers[2] = self.machine(3, *self.cluster(2, 3), *(self.rejoin() if names_the_run else []))
        launchers[2].must_say(LET_IN if names_the_run else KEPT_OUT)
        self.assertIsNone(launchers[0].exit_code(10), launchers[0].output())
        self.assertEnds(self.machine(4, *self.cluster(1, 3), *self.rejoin()))
        if not names_the_run:
            launchers[2].end()
            launchers[2] = self.machine(3, *self.cluster(2, 3), *self.rejoin())
        self.assertFinishes(*launchers)


if __name__ == "__main__":
    main()
