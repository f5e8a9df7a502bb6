"""Spares take over the ranks of dead nodes, on real processes."""
import json
import os
import re
import signal
import sys

from harness import BUILD, GRIDCAST, SOURCE, JobTest, Process, main, unsanitized, wait_until


class SparesTest(JobTest):
    """Six ranks on a 2x4 grid, whose nodes 3 and 7 are spares."""

    def start(self, *flags: object) -> Process:
        return self.launch("--grid", "2x4", "--spares", "column", "--event-log", "events", *flags, "--",
                           self.program("sums_through_takeovers"))

    def running_job(self, *flags: object) -> Process:
        job = self.start(*flags)
        job.must_say("[0] sum")
        return job

    def strike(self, node: int, number: int = signal.SIGKILL) -> None:
        starts = [event for event in map(json.loads, (self.folder / "events").read_text().splitlines())
                  if event["event"] == "start" and event["node"] == node]
        os.kill(starts[-1]["pid"], number)

    def status(self, *flags: str) -> str:
        asked = self.spawn(GRIDCAST, "status", *flags)
        asked.exit_code()
        return str(asked.output())

    def await_takeover(self, job: Process, rank: int, times: int = 1) -> None:
        pattern = rf"(\[{rank}\] took over rank {rank} .*){{{times}}}\[{rank}\] sum"
        wait_until(lambda: re.search(pattern, job.output(), re.S) or job.exit_code(0) is not None, "a takeover")
        self.assertRegex(job.output(), re.compile(pattern, re.S))

    def finish(self, job: Process) -> str:
        (self.folder / "enough").touch()
        output = str(self.assertEnds(job))
        self.assertEqual(len(set(re.findall(r"sum (\d+)", output))), 1, output)
        return output


class SparesUnderALauncher(SparesTest):
    def test_spares_that_are_never_needed_say_nothing_and_exit_with_0(self) -> None:
        output = self.finish(self.running_job("--restarts", 1))
        self.assertEqual(sorted(re.findall(r"\[(\d)\] began as rank \1 of 6", output)), list("012345"))
        self.assertNotIn("gridcast:", output)
        ends = [line for line in (self.folder / "events").read_text().splitlines() if '"end"' in line]
        self.assertEqual([json.loads(line)["code"] for line in ends], [0] * 8)

    def test_a_killed_nodes_ranks_move_and_change_no_bit_and_the_job_exits_with_0(self) -> None:
        job = self.running_job("--ranks-per-node", 2, "--state", "state")
        self.strike(5)
        for rank in 8, 9:
            self.await_takeover(job, rank)
        self.assertRegex(self.status(), "Spares +1 left: node 3\nMoved +ranks 8 to 9 from node 5 to node 7")
        self.assertEqual(json.loads(self.status("--json"))["spares"],
                         {"left": [3], "moved": [{"ranks": [8, 9], "home": 5, "holder": 7}],
                          "retiring": [], "retired": [], "giving_ranks_back": [], "ranks_without_a_holder": []})
        self.assertRegex(self.finish(job), r"\[0\] .*ranks 8 .* left.*ranks 8 .* came")
        self.assertIn("took over ranks 8 to 9 [node 7]", self.assertEnds(self.spawn(GRIDCAST, "story", "state")))

    def test_it_does_so_though_the_killed_node_is_restarted_too_late_to_get_in(self) -> None:
        script = "mkdir life-$GRIDCAST_PROCESS 2>/dev/null || until [ -e late ]; do sleep 0.05; done; exec $0"
        job = self.launch("--grid", "2x4", "--spares", "column", "--event-log", "events", "--restarts", 1, "--",
                          "sh", "-c", script, self.program("sums_through_takeovers"))
        job.must_say("[0] sum")
        self.strike(5)
        self.await_takeover(job, 4)
        job.must_say("is being restarted")
        (self.folder / "enough").touch()
        wait_until(lambda: (self.folder / "events").read_text().count('"end"') >= 8, "all the others to end")
        (self.folder / "late").touch()
        self.finish(job)

    def test_a_hung_node_that_wakes_is_restarted_as_a_spare_and_takes_another_rank(self) -> None:
        job = self.running_job()
        self.strike(5, signal.SIGSTOP)
        self.await_takeover(job, 4)
        self.strike(5, signal.SIGCONT)
        self.assertTrue(job.says("node 5 had been left out, and is being restarted as a spare"), job.output())
        wait_until(lambda: "2 left: nodes 3, 5" in self.status(), "the new spare")
        (self.folder / "fail-3").touch()
        self.await_takeover(job, 3)
        self.assertRegex(self.finish(job), "node 5.* takes over rank 3 from node 4")

    def test_a_job_that_nobody_can_repair_is_ended_after_the_isolation_timeout(self) -> None:
        job = self.running_job("--isolation-timeout", "4s")
        for times in 1, 2:
            (self.folder / "fail-4").touch()
            self.await_takeover(job, 4, times)
        (self.folder / "fail-4").touch()
        output = self.assertEnds(job, 3)
        self.assertIn("no spare is left for rank 4, so calls wait", output)
        self.assertIn("it had lost 3 nodes and has only 2 spares", output)

    def test_a_signal_to_save_is_not_passed_to_spares(self) -> None:
        job = self.running_job()
        job.signal(signal.SIGUSR1)
        wait_until(lambda: job.output().count("was ended by SIGUSR1") >= 6, "the ranks, which have no handler")
        job.exit_code()
        self.assertNotRegex(job.output(), "process . on node . .* was ended by SIGUSR1")

    def test_what_cannot_work_with_spares_is_refused(self) -> None:
        for flags, why in [(("--spares", 4), "under half of the nodes: the 2x4 torus can have 3"),
                           (("--spares", "row"), "the 2x4 torus can have 3, and not 4"),
                           (("--spares", "rows"), "not a number of spares, `row`, `column`, `row+column`, or a list"),
                           (("--spares", "8,"), "has no node 8"),
                           (("--spares", 1, "--dead", "0,1"), "2 dead nodes need as many"),
                           (("--spares", 1, "--fail-fast"), "leave out one of the two")]:
            self.assertIn(why, self.assertEnds(self.launch("--grid", "2x4", *flags, "--", "true"), 2))

    def test_a_list_of_one_in_a_settings_file_is_not_taken_for_a_count(self) -> None:
        (self.folder / "job.toml").write_text("spares = [2]\n")
        (self.folder / "enough").touch()
        job = self.launch("--grid", "2x4", "--settings", "job.toml", "--", self.program("sums_through_takeovers"))
        self.assertIn("began as rank 6 of 7", self.assertEnds(job))

    @unsanitized
    def test_a_python_spare_that_is_not_needed_ends_by_system_exit(self) -> None:
        if not list(BUILD.glob("python/gridcast/_native*")):
            self.skipTest("the Python package was not built")
        script = SOURCE / "tests/jobs/python/spare_ends_by_system_exit.py"
        self.assertEnds(self.launch("--grid", "1x3", "--spares", 1, "--", sys.executable, script))
        self.assertEqual([(self.folder / f"process-{number}").read_text() for number in range(3)],
                         ["before and after", "before and after", "before"])


class SparesOnSeveralMachines(SparesTest):
    def machine(self, number: int, *flags: object) -> Process:
        return self.launch("--grid", "3x2", "--spares", 2, *self.cluster(number, 3), *flags, "--",
                           self.program("sums_through_takeovers"))

    def lose_the_second_machine(self) -> tuple[Process, Process]:
        first, lost, spares = (self.machine(number) for number in range(3))
        lost.must_say("[2] sum")
        lost.end()
        for rank in 2, 3:
            self.await_takeover(spares, rank)
        return first, spares

    def test_a_machine_of_spares_makes_good_a_lost_one_and_the_job_exits_with_0(self) -> None:
        for launcher in self.lose_the_second_machine():
            self.assertNotIn("more ranks than", self.finish(launcher))

    def test_a_machine_with_more_ranks_than_the_others_have_spares_is_named_once_by_each_launcher(self) -> None:
        launchers = [self.launch("--grid", "3x4", "--spares", "column", *self.cluster(number, 3), "--",
                                 self.program("sums_through_takeovers")) for number in range(3)]
        for rank, launcher in zip((0, 3, 6), launchers, strict=True):
            launcher.must_say(f"[{rank}] sum")
        for output in map(self.finish, launchers):
            self.assertEqual(re.findall(r"warning: (\S+) holds more ranks .* need (\d+) more", output),
                             [(f"{self.network}.1", "1")])

    def test_a_lost_machine_comes_back_as_spares_and_exits_with_0(self) -> None:
        first, _ = self.lose_the_second_machine()
        back = self.machine(1, "--state", "back", *self.rejoin())
        wait_until(lambda: "2 left: nodes 2-3" in self.status("back"), "the new spares")
        self.finish(first)
        self.assertNotIn("rank", self.assertEnds(back))


class SparesStartedByHand(SparesTest):
    def test_the_job_waits_once_spares_run_out_and_goes_on_after_a_repair(self) -> None:
        job = self.ranks([self.program("sums_through_takeovers")], "2x3", spares="0,").start()
        job.must_say(range(1, 6), "sum")
        job[2].end()
        self.assertTrue(job[0].says("took over rank 1 of 5\nsum"), job.output())
        job[4].end()
        self.assertTrue(job[0].says("no spare is left for rank 3"), job.output())
        status = self.spawn(GRIDCAST, "status", variables=job.variables)
        self.assertTrue(status.says("none left, so calls wait for rank 3: restart 1 node"), status.output())
        self.assertEqual(job[0].output().count("sum "), 1)
        self.assertTrue(job.start([2])[2].says("took over rank 3 of 5\nsum"), job.output())
        (self.folder / "enough").touch()
        for process in 0, 1, 2, 3, 5:
            self.assertEnds(job[process])
        self.assertEqual(len(set(re.findall(r"sum (\d+)", job.output()))), 1, job.output())


if __name__ == "__main__":
    main()
