"""Exactly half of a job's nodes end, and are started again."""
import json
import os
import signal
import socket
import subprocess
from pathlib import Path

from harness import GRIDCAST, PATIENCE, CannotRun, JobTest, known_issue, main, unsanitized, wait_until, within
from keyrings import join_a_private_session, need_keys

WAITS = "half of the nodes have ended, and the rest wait for them"


class HalfTheNodes(JobTest):
    def setUp(self):
        need_keys()
        super().setUp()

    def runs_again(self, restarted, *how):
        job = self.spawn(self.program("some_restart"), restarted, *how)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        return "ran again" in job.output()

    def test_restart_and_the_job_runs_again(self):
        if not self.runs_again(3):
            raise CannotRun("the job did not outlive the restart of a minority")
        self.assertTrue(self.runs_again(4), "no collective succeeded once four nodes of eight had restarted")

    @known_issue
    def test_come_back_on_other_machines_and_the_job_runs_again(self):
        if not self.runs_again(3, "elsewhere"):
            raise CannotRun("the job did not outlive the replacement of a minority")
        self.assertTrue(self.runs_again(4, "elsewhere"), "no collective succeeded once four nodes of eight were replaced")

    def test_either_of_two_is_restarted_by_hand(self):
        for victim in (0, 1):
            job = self.ranks([self.program("says_when_whole")], "1x2").start()
            job.must_say([0, 1], "whole")
            job[victim].end()
            job.start([victim])
            self.assertTrue(job.all_say([0, 1], "whole again"), job.output())

    def test_so_is_one_whose_session_has_a_keyring_of_its_own(self):
        job = self.ranks([self.program("says_when_whole")], "1x2").start(preexec_fn=join_a_private_session)
        job.must_say([0, 1], "whole")
        job[1].end()
        job.start([1], preexec_fn=join_a_private_session)
        self.assertTrue(job.all_say([0, 1], "whole again"), job.output())

    def test_so_is_one_after_an_evicted_node_has_left_its_machine(self):
        job = self.ranks([self.program("says_how_many")], "1x3").start()
        job.must_say([0, 1, 2], "3 members")
        job[2].signal(signal.SIGSTOP)
        job.must_say([0, 1], "2 members")
        job[2].signal(signal.SIGCONT)
        self.assertEnds(job[2])
        job[1].end()
        job.start([1])
        self.assertTrue(job[1].says("2 members"), job.output())

    def test_do_not_go_on_with_a_second_process_of_a_node_whose_first_still_runs(self):
        self.start_a_twin("says_when_whole")

    @unsanitized  # They stand in for the same function of the C library.
    def test_nor_with_one_in_a_copy_of_its_kernel_from_before_the_job(self):
        if subprocess.run("unshare --user true", shell=True, capture_output=True).returncode != 0:
            self.skipTest("the copy needs a user namespace")
        self.start_a_twin("in_a_copied_kernel", IS_THE_COPY="1")

    @known_issue
    @unsanitized
    def test_nor_with_one_in_an_exact_copy_of_its_running_kernel(self):
        self.start_a_twin("in_a_copied_kernel", GRIDCAST_START_TIMEOUT="300s")

    def start_a_twin(self, program, **variables):
        job = self.ranks([self.program(program)], "1x2", job_name="twins", transport="tcp").start()
        job.must_say([0, 1], "whole")
        first = job[0]
        first.signal(signal.SIGSTOP)
        host, port = job.addresses[1]
        with socket.create_server((host, 0)) as free:
            Path(self.folder / "moved").write_text(f"{host}:{free.getsockname()[1]}\n{host}:{port}\n")
        job.start([0], {"GRIDCAST_ADDRESSES": str(self.folder / "moved"), "GRIDCAST_START_TIMEOUT": "6s",
                        **variables})
        self.assertFalse(job[0].says("whole"), job.output())
        self.assertEnds(job[0], 4)
        self.assertNotIn("whole again", job.output())


class HalfUnderALauncher(JobTest):
    grid = ("--grid", "2x2")

    def setUp(self):
        need_keys()
        super().setUp()

    def machine(self, number, *flags):
        return self.launch(*self.grid, *flags, "--event-log", f"events-{number}", "--",
                           self.program("says_when_whole"))

    def two_machines(self):
        launchers = [self.machine(number, *self.cluster(number, 2)) for number in (0, 1)]
        for launcher, rank in zip(launchers, (0, 2)):
            launcher.must_say(f"[{rank}] whole")
            launcher.must_say(f"[{rank + 1}] whole")
        return launchers

    def kill_ranks(self, machine, ranks):
        """All at one moment, as far as the others can tell."""
        events = map(json.loads, (self.folder / f"events-{machine}").read_text().splitlines())
        pids = [event["pid"] for event in events if event["event"] == "start" and event["rank"] in ranks]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(task.read_text().rpartition(") ")[2][0] in "Tt" for pid in pids
                               for task in Path(f"/proc/{pid}/task").glob("*/stat")), "the ranks to stop")
        for pid in pids:
            os.kill(pid, signal.SIGKILL)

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
        self.kill_ranks(0, (0, 1))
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
        self.assertEnds(self.machine(1, *self.cluster(1, 2)))
        self.assertFinishes(*launchers)

    def test_crash_and_status_says_to_run_the_command_again(self):
        launchers = [self.machine(number, *self.cluster(number, 2), "--state", f"state-{number}") for number in (0, 1)]
        for rank in range(4):
            launchers[rank // 2].must_say(f"[{rank}] whole")
        self.kill_ranks(1, (2, 3))
        launchers[0].must_say(WAITS)
        advice = "If the other half has ended, run the job's command again"
        self.assertTrue(within(PATIENCE, lambda: self.spawn(GRIDCAST, "status", "state-0").says(advice)))

    def test_leave_with_their_machine_which_then_comes_back(self):
        self.grid = ("--grid", "2x1", "--ranks-per-node", 2)  # Two nodes might end a map apart.
        launchers = self.two_machines()
        launchers[0].signal(signal.SIGINT)
        self.assertEnds(launchers[0], 130)
        self.assertTrue(launchers[1].says(WAITS), launchers[1].output())
        self.assertFinishes(launchers[1], self.machine(0, *self.cluster(0, 2)))


if __name__ == "__main__":
    main()
