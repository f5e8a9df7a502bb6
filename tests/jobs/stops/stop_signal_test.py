"""The stop signal asks for a save, wherever and whenever it comes, and only a save or an idle run gives 75."""

import os
import signal
from collections.abc import Callable

from harness import main, wait_until
from steered_run import LACKS_MACHINES, SAVED, SteeredRun


class StopSignalTest(SteeredRun):
    def plan(self, hosts: int, *flags: object, **shape: int) -> None:
        super().plan(hosts, "--stop-signal", "USR1", *flags, **shape)

    def assert_stops_with_every_step_saved(self, verb: str = "resume") -> None:
        self.assertFalse(self.goes_on(200), self.output())
        self.assert_all_end(SAVED)
        reached = max(self.last("confirmed"), self.last("unsaved"))
        self.start_all(verb)
        self.machines[0].must_say("restored")
        self.assertEqual(self.last("restored"), reached + 1)


class TheStopSignal(StopSignalTest):
    def check_a_machine_that_comes_back(self, has_come_far_enough: Callable[[], bool]) -> None:
        self.plan(3, "--spares", 1)
        self.under_way()
        self.stop_saving()
        self.machines[2].end()
        self.disk(2).rename(self.folder / "lost")
        self.start(2)
        while not has_come_far_enough() and self.machines[2].exit_code(0) is None:
            os.sched_yield()
        self.machines[2].signal(signal.SIGUSR1)
        self.assertTrue(self.machines[2].says("joins attempt 1"), self.output())
        self.allow("no-saves")
        self.assert_stops_with_every_step_saved()

    def test_waits_for_a_save_on_a_machine_that_is_claiming_a_live_attempt(self) -> None:
        self.check_a_machine_that_comes_back(lambda: any(self.disk(2).glob("attempt-*")))

    def test_waits_for_a_save_on_a_machine_that_has_only_heard_of_a_live_attempt(self) -> None:
        self.check_a_machine_that_comes_back(lambda: self.disk(2).exists())

    def test_ends_no_wrapper_if_a_scheduler_gives_it_to_every_process(self) -> None:
        job = self.launch("--grid", "2x1", "--checkpoints", "disk", "--checkpoint-folder", "disk", "--stop-signal",
                          "USR1", "--", "sh", "-c", '"$0"; echo the wrapper ends', self.program("steered"))
        self.machines = {0: job}
        job.must_say("confirmed 2")
        for group in [os.getpgid(self.process_of(rank)) for rank in (0, 1)]:
            os.killpg(group, signal.SIGUSR1)
        self.assertEqual(self.assertEnds(job, SAVED).count("the wrapper ends"), 2)

    def test_gives_no_75_if_the_attempt_is_lost_before_it_saves(self) -> None:
        self.plan(3, "--give-up-after", "1s")
        self.under_way()
        self.stop_saving()
        self.machines[0].signal(signal.SIGUSR1)
        for lost in 1, 2:
            self.signal_machine(lost, signal.SIGSTOP)
        self.assertIn("before that had saved", self.assert_all_end(LACKS_MACHINES, 0))

    def test_ends_a_machine_that_waits_for_the_others(self) -> None:
        self.plan(3)
        self.create()
        self.start(0).must_say("waiting, because")
        self.machines[0].signal(signal.SIGUSR1)
        self.assert_all_end(SAVED, 0)

    def test_ends_a_standby_that_waits_for_the_others(self) -> None:
        self.plan(3, standbys=1)
        self.start(3).must_say("waiting, because")
        self.machines[3].signal(signal.SIGUSR1)
        self.assert_all_end(SAVED, 3)

    def check_the_last_machine(self, verb: str) -> None:
        self.under_way(verb)
        self.machines[self.count - 1].signal(signal.SIGUSR1)
        self.assert_stops_with_every_step_saved(verb)

    def test_stops_a_job_from_a_machine_of_spares(self) -> None:
        self.plan(3, "--spares", 1)
        self.check_the_last_machine("run")

    def test_stops_a_job_from_a_standby(self) -> None:
        self.plan(3, standbys=1)
        self.check_the_last_machine("run")

    def test_stops_a_named_run_from_a_standby(self) -> None:
        self.plan(3, standbys=1)
        self.check_the_last_machine("resume")

    def test_spares_a_rank_that_has_yet_to_join(self) -> None:
        self.plan(1, columns=2)
        self.steer("no-join")
        self.start(0, verb="run").must_say("waits to join")
        self.machines[0].signal(signal.SIGUSR1)
        wait_until(lambda: any(self.folder.glob("tmp-0/*/warned")) or self.machines[0].exit_code(0), "the signal")
        self.allow("no-join")
        self.assertNotIn("SIGUSR1", self.assert_all_end(SAVED))

    def test_is_not_lost_between_two_attempts(self) -> None:
        self.plan(1, columns=2)
        self.under_way()
        self.steer("abort", 3)
        while "leaves its attempt" not in self.output() and self.machines[0].exit_code(0) is None:
            os.sched_yield()
        self.machines[0].signal(signal.SIGUSR1)
        self.assertFalse(self.goes_on(100), self.output())
        self.assert_all_end(SAVED)


class AProgramsOwnCode(SteeredRun):
    def check_that_it_is_a_failure(self, code: int) -> None:
        self.plan(1, columns=2)
        self.under_way()
        self.steer("abort", code)
        self.assertTrue(self.machines[0].says("attempt 2 of run sea begins"), self.output())

    def test_of_75_does_not_pass_for_a_stop_at_a_checkpoint(self) -> None:
        self.check_that_it_is_a_failure(75)

    def test_of_143_does_not_stop_the_run_for_good(self) -> None:
        self.check_that_it_is_a_failure(143)

    def test_of_69_does_not_pass_for_a_lack_of_machines(self) -> None:
        self.check_that_it_is_a_failure(69)


class AStopThatWasGranted(SteeredRun):
    def test_does_not_stop_the_resumed_run_through_a_machine_that_missed_the_save(self) -> None:
        self.plan(3, "--spares", 1, "--give-up-after", "1s", shared=True)
        self.under_way()
        self.stop_saving()
        self.on(0, "stop", "--at-checkpoint")
        wait_until(lambda: any(self.folder.glob("tmp-2/*/stop-at-checkpoint")), "the request to spread")
        # As behind a cut, the last machine loses its attempt, and hears nothing of the save.
        for at in 0, 1:
            self.signal_machine(at, signal.SIGSTOP)
        for at in 0, 1:
            self.machines[at].end()
        self.machines[2].must_say("leaves its attempt")
        self.machines[2].signal(signal.SIGSTOP)
        for at in 0, 1:
            self.start(at)
        self.machines[0].must_say("unsaved")
        self.allow("no-saves")
        self.on(0, "stop", "--at-checkpoint")
        for at in 0, 1:
            self.must_end(self.machines[at], SAVED)
        self.machines[2].signal(signal.SIGCONT)
        for at in 0, 1:
            self.start(at)
        wait_until(lambda: self.machines[2].output().count("of run sea") > 1, "the machine's next attempt")
        self.assertTrue(self.goes_on(20), self.output())


if __name__ == "__main__":
    main()
