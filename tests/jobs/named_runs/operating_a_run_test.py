"""A run is created, resumed and stopped in the less usual places and ways."""

import re

from harness import GRIDCAST, JobTest, Process, main, unsanitized, wait_until
from named_runs_test import NOT_FINISHED, NamedRunTest


class OperatingANamedRun(NamedRunTest):
    def begin_after_creating_on(self, machine: int) -> None:
        self.machines, self.shared, self.flags = 3, False, ("--grid", "4x2", "--spares", 2)
        self.command("create", machine).must_say("is recorded")
        self.resume()
        wait_until(lambda: self.confirmed() > 0 or "(restore) failed" in self.output(), "a restore")
        self.assertGreater(self.confirmed(), 0, self.story())

    def test_it_is_created_on_a_machine_with_ranks(self) -> None:
        self.begin_after_creating_on(1)

    def test_it_is_created_on_a_small_machine_of_spares(self) -> None:
        self.begin_after_creating_on(2)

    def test_a_second_resume_through_a_link_leaves_the_attempt_alone(self) -> None:
        self.create(1)
        self.resume()
        self.running[0].must_say("confirmed 2")
        self.disk(1).symlink_to(self.disk(0))
        second = self.command("resume", 1)
        self.assertFalse(second.says("attempt 2 of run sea begins"), second.output())

    def test_a_stop_on_a_machine_that_is_kept_out_says_what_it_did(self) -> None:
        self.create(3, "--spares", "2,3")
        self.disk(2).touch()
        self.resume()
        self.running[0].must_say("confirmed 2")
        stop = self.spawn(GRIDCAST, "stop", "state-2")
        if stop.exit_code() != 0:
            return
        known, launcher = self.confirmed(), self.running[0].popen
        wait_until(lambda: self.confirmed() > known + 30 or launcher.poll() is not None, "news")
        self.assertIsNotNone(launcher.poll(), stop.output())

    def kill_before_the_first_map(self, condition: str, *flags: object) -> Process:
        script = f'[ $GRIDCAST_RANK = 1 ] && {condition} 2> /dev/null && kill -9 $$; exec "$0"'
        words = ("--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "2x2")
        program = ("--", "sh", "-c", script, self.program("flushes_each_step"))
        self.spawn(GRIDCAST, "create", *words, *program).must_say("is recorded")
        return self.spawn(GRIDCAST, "resume", *words, "--attempts", 1, *flags, *program)

    def test_a_kill_before_the_first_map_is_no_failure_of_the_program(self) -> None:
        run = self.kill_before_the_first_map("mkdir once")
        self.assertTrue(run.says("confirmed 1"), run.output())

    def test_a_kill_before_the_first_map_is_no_failure_without_restarts(self) -> None:
        run = self.kill_before_the_first_map("mkdir once", "--restarts", 0)
        self.assertTrue(run.says("confirmed 1"), run.output())

    def test_a_kill_before_every_first_map_gets_the_run_given_up(self) -> None:
        self.assertIn("in a row have failed", self.assertEnds(self.kill_before_the_first_map("true"), 1))

    def test_a_spares_old_folder_is_named_at_once_or_does_no_harm(self) -> None:
        self.machines, self.shared, self.flags = 1, False, ("--checkpoints", "disk")
        earlier = self.command("run", 2)
        earlier.must_say("confirmed 1")
        earlier.end()
        self.machines = 3
        self.all = [self.command("run", at, "--grid", "3x2", "--spares", 2) for at in range(3)]
        wait_until(lambda: self.confirmed() > 0 or "another run" in self.output(), "the start")
        if "another run" in self.output():
            return
        self.spawn(GRIDCAST, "retire", "--wait", 3, "state-1").must_say("runs any longer")
        known = self.confirmed()
        wait_until(lambda: self.confirmed() > known + 3 or "refused" in self.output(), "saves")
        self.assertNotIn("refused", self.story())


class LostDisksOnAStandby(NamedRunTest):
    def cluster(self, machine: int, machines: int) -> list[object]:
        *hosts, standby = (f"{self.network}.{number + 1}" for number in range(machines))
        return [
            *("--hosts", ",".join(hosts), "--standby", standby, "--machine", machine),
            *("--port", self.port, "--key-file", self.key),
        ]

    def reboot_unmounted_beside_a_stale_standby(self, *its_flags: str) -> None:
        self.machines, self.shared, self.flags = 3, False, ("--grid", "2x1")
        self.command("create", 0).must_say("is recorded")
        self.resume()
        self.running[1].must_say("confirmed 2")
        self.cut_power()
        stale = self.confirmed()
        self.resume([0, 2], "--lost-disks")
        wait_until(lambda: self.confirmed() > stale + 5, "the second attempt")
        self.resume([1], *its_flags)
        self.running[1].must_say("stands by")
        self.cut_power([0, 2])
        known = self.confirmed()
        for machine in (0, 2):
            self.disk(machine).rename(self.folder / f"unmounted-{machine}")
        self.resume([0, 2])

        def news() -> str:
            return "".join(launcher.output() for launcher in self.running.values())

        wait_until(lambda: re.search(r"\] restored \d+\n|--lost-disks", news()), "a verdict")
        for step in re.findall(r"\] restored (\d+)\n", news()):
            self.assertGreaterEqual(int(step), known, "the run went back")

    def test_without_the_flag_the_run_waits_for_its_disks(self) -> None:
        self.reboot_unmounted_beside_a_stale_standby()

    def test_the_flag_ends_with_the_attempt_that_needed_it(self) -> None:
        self.reboot_unmounted_beside_a_stale_standby("--lost-disks")


class TheProgramsOwnSettings(JobTest):
    def resume_after_a_power_cut(self, *settings: str) -> None:
        words = ("--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "1x2")
        program = ("--", self.program("saves_by_command"), *settings)
        self.spawn(GRIDCAST, "create", *words, *program).must_say("is recorded")
        (self.folder / "flush-1").touch()
        first = self.spawn(GRIDCAST, "resume", *words, "--attempts", 1, *program)
        if not first.says("command 1 is done"):
            self.assertIn("checkpoints", first.output())  # It may refuse the setting.
            return
        first.end()
        second = self.spawn(GRIDCAST, "resume", *words, *program)
        second.must_say("command 1 is done")
        self.assertIn("restored step 1", second.output())

    def test_may_repeat_that_a_named_run_is_on_disk(self) -> None:
        self.resume_after_a_power_cut("checkpoints", "disk")

    def test_do_not_make_a_named_run_begin_afresh(self) -> None:
        self.resume_after_a_power_cut("checkpoints", "memory")


class AStopOnASlowDisk(JobTest):
    def stop_while_one_disk_pauses(self, second_command: str) -> None:
        (self.folder / "tmp").mkdir()
        script = '[ $GRIDCAST_RANK = 1 ] && export LD_PRELOAD="$1"; exec "$0"'
        job = self.launch(
            *("--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "disk"),
            *("--may-differ", "LD_PRELOAD", "--", "sh", "-c", script),
            *(self.program("saves_by_command"), self.program("libsync_hangs.so")),
        )
        (self.folder / "flush-1").touch()
        (self.folder / f"{second_command}-2").touch()
        job.must_say("command 2 is done")
        self.spawn(GRIDCAST, "stop", "--at-checkpoint").must_say("next blocking save")
        (self.folder / "tmp/sync-hangs").touch()
        (self.folder / "go-3").touch()
        has_hung = self.folder / "tmp/sync-has-hung"
        wait_until(lambda: has_hung.exists() or job.popen.poll() is not None, "the disk's pause")
        job.says("failed", seconds=20)
        (self.folder / "tmp/sync-hangs").unlink()
        self.assertEnds(job, NOT_FINISHED)

    @unsanitized
    def test_waits_for_it(self) -> None:
        self.stop_while_one_disk_pauses("confirm")

    @unsanitized
    def test_waits_for_it_whatever_the_programs_deadline(self) -> None:
        self.stop_while_one_disk_pauses("deadline")


if __name__ == "__main__":
    main()
