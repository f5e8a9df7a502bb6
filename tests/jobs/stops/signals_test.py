"""A scheduler's warnings reach the ranks, and leave them time to save."""
import os
import signal

from harness import GRIDCAST, JobTest, Process, main, wait_until


class ASignalToTheLauncher(JobTest):
    def ranks_that_save_on(self, name: str, *flags: str) -> Process:
        """Saving lasts until the file `saved` exists."""
        script = f"""trap 'echo saving; until [ -e saved ]; do sleep 0.05; done; echo saved; exit 0' {name}
                     echo up; while :; do sleep 0.05; done"""
        job = self.launch("--grid", "2x2", *flags, "--", "sh", "-c", script)
        wait_until(lambda: job.output().count("] up") == 4, "the ranks")
        return job

    def test_sigusr1_and_sigusr2_are_passed_on_and_end_nothing(self) -> None:
        (self.folder / "saved").touch()
        for name in "USR1", "USR2":
            job = self.ranks_that_save_on(name)
            job.signal(signal.Signals[f"SIG{name}"])
            self.assertEqual(self.assertEnds(job).count("] saved"), 4)

    def test_sigterm_leaves_25_seconds_and_says_so_however_often_it_comes(self) -> None:
        job = self.ranks_that_save_on("TERM")
        job.signal(signal.SIGTERM)
        self.assertTrue(job.says("ranks have 25 s from SIGTERM"), job.output())
        job.signal(signal.SIGTERM)
        self.assertIsNone(job.exit_code(3), job.output())
        (self.folder / "saved").touch()
        self.assertEqual(self.assertEnds(job, 143).count("] saved"), 4)

    def test_ranks_that_outlast_the_grace_period_are_named_as_they_are_killed(self) -> None:
        job = self.ranks_that_save_on("TERM", "--grace-period", "500ms")
        job.signal(signal.SIGTERM)
        self.assertIn("nodes 0-3: killing the ranks that have not ended 0.5 s after SIGTERM", self.assertEnds(job, 143))

    def test_a_second_ctrl_c_does_not_wait_for_the_grace_period(self) -> None:
        job = self.ranks_that_save_on("INT", "--grace-period", "3600s")
        job.signal(signal.SIGINT)
        job.must_say("] saving")
        job.signal(signal.SIGINT)
        self.assertEnds(job, 130)

    def test_gridcast_stop_waits_for_a_grace_period_beyond_its_own_patience(self) -> None:
        job = self.ranks_that_save_on("TERM", "--grace-period", "3600s")
        stop = self.spawn(GRIDCAST, "stop")
        self.assertIsNone(stop.exit_code(32), stop.output())
        (self.folder / "saved").touch()
        self.assertEnds(stop)
        self.assertEqual(self.assertEnds(job, 143).count("] saved"), 4)


class ARankThatIsStillSaving(JobTest):
    """Each node has three ranks. One saves at once and ends, and the others only once `saved` exists."""

    def check_that_all_save(self, warning: signal.Signals, ending: str, *flags: object, others: str = "idle") -> None:
        for first in 0, 2:
            (self.folder / "saved").unlink(missing_ok=True)
            job = self.launch("--grid", "1x3", "--ranks-per-node", 3, "--grace-period", "3600s", *flags,
                              "--event-log=events", "--", self.program("saves_when_warned"), first, ending, others)
            wait_until(lambda: job.output().count("] joined") == 9, "the job")
            job.signal(warning)
            wait_until(lambda: (self.folder / "events").read_text().count('"end"') >= 3, "the first to end")
            job.exit_code(0.5)
            (self.folder / "saved").touch()
            self.assertIsNotNone(job.exit_code(), job.output())
            self.assertEqual(job.output().count("] saved"), 9, job.output())

    def test_outlives_its_nodes_others_after_sigterm_however_they_end(self) -> None:
        for ending in "exit", "raise":
            self.check_that_all_save(signal.SIGTERM, ending)

    def test_outlives_its_nodes_others_after_sigusr1(self) -> None:
        self.check_that_all_save(signal.SIGUSR1, "exit")

    def test_is_awaited_by_a_restart_after_sigusr1(self) -> None:
        self.check_that_all_save(signal.SIGUSR1, "exit", "--restarts", 1)

    def test_is_let_out_of_its_call_with_evicted(self) -> None:
        self.check_that_all_save(signal.SIGTERM, "exit", others="calling")


class OnlyAStoppedRankIsContinued(JobTest):
    """SIGCONT takes back the SIGSTOP with which a debugger or a leak checker attaches, and that then waits for ever."""

    def saving_ranks(self, *flags: object, wrapper: tuple[str, ...] = ()) -> Process:
        """Once warned, rank 0 fails at once, and rank 1 saves until the file `saved` exists."""
        script = """[ -e saved ] && exit 1
                    trap 'echo continued' CONT
                    trap 'warned=yes' TERM USR1
                    echo $$ > pid-$GRIDCAST_RANK; echo up
                    until [ $warned ]; do sleep 0.05; done
                    [ $GRIDCAST_RANK = 0 ] && exit 1
                    until [ -e saved ]; do sleep 0.05; done; echo saved"""
        job = self.launch("--grid", "1x1", "--ranks-per-node", 2, "--grace-period", "3600s", *flags,
                          "--", *wrapper, "sh", "-c", script)
        wait_until(lambda: job.output().count("] up") == 2, "the ranks")
        return job

    def check_that_it_saves_undisturbed(self, job: Process) -> None:
        (self.folder / "saved").touch()
        self.assertTrue(job.says("[1] saved"), job.output())
        self.assertNotIn("] continued", job.output())

    def test_while_a_restart_awaits_it(self) -> None:
        job = self.saving_ranks("--restarts", 1)
        job.signal(signal.SIGUSR1)
        job.must_say("is being restarted")
        self.check_that_it_saves_undisturbed(job)

    def test_while_the_job_is_ended(self) -> None:
        job = self.saving_ranks()
        job.signal(signal.SIGTERM)
        job.must_say("ranks have 3600 s")
        self.check_that_it_saves_undisturbed(job)

    def check_that_a_stopped_one_saves(self, *wrapper: str) -> None:
        for warning, news in (signal.SIGUSR1, "is being restarted"), (signal.SIGTERM, "ranks have 3600 s"):
            (self.folder / "saved").unlink(missing_ok=True)
            job = self.saving_ranks("--restarts", 1, wrapper=wrapper)
            job.signal(warning)
            job.must_say(news)
            os.kill(int((self.folder / "pid-1").read_text()), signal.SIGSTOP)
            (self.folder / "saved").touch()
            self.assertIsNotNone(job.exit_code(), job.output())
            self.assertIn("[1] saved", job.output())

    def test_though_it_stops_only_after_the_warning(self) -> None:
        self.check_that_a_stopped_one_saves()

    def test_though_its_wrapper_still_runs(self) -> None:
        self.check_that_a_stopped_one_saves("sh", "-c", 'trap : TERM USR1; "$@"; exit $?', "wrapper")


if __name__ == "__main__":
    main()
