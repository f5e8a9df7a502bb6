"""Whether a job ends, with which code, and what it leaves behind."""

import ctypes
import os
import re
import resource
import shutil
import signal
from pathlib import Path

from harness import GRIDCAST, main, wait_until
from steered_run import SteeredRun


class ADeath(SteeredRun):
    def test_after_the_last_call_is_made_good_by_a_spare(self) -> None:
        self.plan(1, "--spares", 1, columns=4)
        self.under_way("run")
        self.steer("no-exit")
        self.steer("finish")
        wait_until(lambda: self.output().count("has made its last call") == 3, "the last call")
        os.kill(self.process_of(1), signal.SIGKILL)
        self.machines[0].must_say("SIGKILL")
        self.allow("no-exit")
        self.assert_all_end(0)

    def test_that_nothing_can_mend_ends_a_job_whose_program_chose_checkpoints(self) -> None:
        script = 'echo $$ > pid-$GRIDCAST_RANK; exec "$0" checkpoints memory'
        job = self.launch("--grid", "2x2", "--isolation-timeout", "2s",
                          "--", "sh", "-c", script, self.program("joins_with_settings"))
        wait_until(lambda: job.output().count("joined") == 4, "the job")
        os.kill(int((self.folder / "pid-3").read_text()), signal.SIGKILL)
        self.assertTrue(job.says("the job was ended, because it had lost", 20), job.output())


class TheExitCode(SteeredRun):
    def test_of_a_program_that_keeps_failing_is_1_whatever_the_patience(self) -> None:
        words = "--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "1x2"
        self.must_end(self.spawn(GRIDCAST, "create", *words, "--", "false"))
        self.assertEnds(self.spawn(GRIDCAST, "resume", *words, "--attempts", 5, "--patience", "3s", "--", "false"), 1)

    def test_is_that_of_a_rank_which_nothing_could_replace(self) -> None:
        self.plan(1, "--isolation-timeout", "3s", columns=4)
        self.under_way("run")
        os.kill(self.process_of(1), signal.SIGUSR2)
        self.machines[0].must_say("the job was ended, because it had lost")
        self.assert_all_end(128 + signal.SIGUSR2)

    def test_is_0_if_a_spare_has_finished_that_could_write_no_note(self) -> None:
        script = 'trap "" XFSZ; echo $$ > pid-$GRIDCAST_PROCESS; exec "$0"'
        job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--transport", "tcp",
                          "--", "sh", "-c", script, self.program("saves_until_told"))
        job.must_say("rank 1 is in process 1.")
        spare, victim = (int((self.folder / f"pid-{process}").read_text()) for process in (3, 1))
        resource.prlimit(spare, resource.RLIMIT_FSIZE, (0, 0))  # As on a full disk.
        os.kill(victim, signal.SIGKILL)
        job.must_say("rank 1 is in process 3.")
        (self.folder / "end").touch()
        wait_until(lambda: job.output().count("] passed") == 3, "the ranks' ends")
        self.assertEnds(job)

    def test_is_that_of_a_rank_whose_restart_never_got_in(self) -> None:
        script = '[ -e pid-$GRIDCAST_RANK ] && exit 5; echo $$ > pid-$GRIDCAST_RANK; exec "$0" checkpoints none'
        job = self.launch("--grid", "2x2", "--restarts", 1, "--fail-fast",
                          "--", "sh", "-c", script, self.program("joins_with_settings"))
        wait_until(lambda: job.output().count("joined") == 4, "the job")
        os.kill(int((self.folder / "pid-3").read_text()), signal.SIGUSR2)
        self.assertEnds(job, 128 + signal.SIGUSR2)

    def test_of_create_is_2_for_a_program_that_does_not_exist(self) -> None:
        words = "create", "--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "1x2", "--"
        self.assertIn("./modle does not exist", self.assertEnds(self.spawn(GRIDCAST, *words, "./modle"), 2))
        self.assertEnds(self.spawn(GRIDCAST, *words, "true"))


class ARankThatCannotBeReaped(SteeredRun):
    def test_does_not_hold_up_a_stop(self) -> None:
        job = self.launch("--grid", "1x1", "--grace-period", "1s", "--", "sh", "-c", "echo is $$.; exec sleep 999")
        job.must_say(".\n")
        pid, seize = int(re.findall(r"is (\d+)\.", job.output())[0]), 0x4206
        # Its parent hears of its end only once this tracer has waited for it.
        if ctypes.CDLL(None).ptrace(seize, pid, None, None) != 0:
            self.skipTest("processes cannot be traced here")
        job.signal(signal.SIGTERM)
        self.assertIn(f"process {pid} has not ended after SIGKILL", self.assertEnds(job, 143, 90))


class APowerCut(SteeredRun):
    def test_leaves_a_folder_that_the_next_launcher_removes_but_not_a_persons_copy(self) -> None:
        self.plan(1, columns=2)
        self.under_way()
        launcher = self.machines[0]
        launcher.signal(signal.SIGSTOP)
        for child in Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text().split():
            os.kill(int(child), signal.SIGKILL)  # Its watcher is one.
        launcher.end()
        [left] = self.folder.glob("tmp-0/*")
        kept = shutil.copytree(left, left.with_name("gridcast-a-copy"), ignore=shutil.ignore_patterns("*pipe"))
        self.steer("finish")
        self.must_end(self.start(0))
        self.assertEqual(list(self.folder.glob("tmp-0/*/key")), [kept / "key"])


if __name__ == "__main__":
    main()
