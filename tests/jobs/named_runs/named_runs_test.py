"""A named run is created once, and then one command on every machine keeps it going."""

import contextlib
import json
import os
import re
import shutil
import signal
import time
from collections.abc import Iterable
from pathlib import Path

from harness import GRIDCAST, PATIENCE, SOURCE, JobTest, Process, main, within

LACKS_MACHINES = 69
NOT_FINISHED = 75
STOPPED = 143


class NamedRunTest(JobTest):
    """Each row of the grid is a machine, with a folder of its own unless they share one."""

    def setUp(self) -> None:
        super().setUp()
        self.running: dict[int, Process] = {}
        self.all: list[Process] = []

    def create(self, machines: int, *flags: object, shared: bool = False, on: int = 0) -> None:
        self.machines, self.shared = machines, shared
        self.flags = ("--grid", f"{machines}x2", *flags)
        self.assertEnds(self.command("create", on))

    def tearDown(self) -> None:
        self.assertNotIn("] wrong", self.output())

    def disk(self, machine: int) -> Path:
        return self.folder / ("disk" if self.shared else f"disk-{machine}")

    def command(self, verb: str, machine: int, *flags: object, words: str = "") -> Process:
        return self.spawn(
            *(GRIDCAST, verb, "--job-name", "sea", "--checkpoint-folder", self.disk(machine)),
            *(self.cluster(machine, self.machines) if self.machines > 1 else ()),
            *("--state", f"state-{machine}", *self.flags, *flags),
            *("--", self.program("flushes_each_step"), *words.split()),
        )

    def resume(self, machines: Iterable[int] | None = None, *flags: object) -> None:
        for machine in range(self.machines) if machines is None else machines:
            self.running[machine] = self.command("resume", machine, *flags)
            self.all.append(self.running[machine])

    def cut_power(self, machines: Iterable[int] | None = None) -> None:
        struck = [self.running.pop(machine) for machine in machines or list(self.running)]
        # All fall silent first. Otherwise a map may drop one machine before the next has died.
        for process in struck:
            process.signal(signal.SIGSTOP)
            children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
            for child in children.split():
                if Path(f"/proc/{child}/comm").read_text().startswith("flushes"):
                    os.kill(int(child), signal.SIGSTOP)
        for process in struck:
            process.end()

    def output(self) -> str:
        return "\n".join(process.output() for process in self.all)

    def story(self) -> str:
        return re.sub(r".*\] confirmed.*\n", "", self.output())

    def confirmed(self) -> int:
        return max(map(int, re.findall(r"\] confirmed (\d+)", self.output())), default=0)

    def assert_goes_on(self) -> None:
        """From no earlier step than it had confirmed."""
        known, told = self.confirmed(), [len(process.output()) for process in self.all]
        self.assertTrue(within(PATIENCE, lambda: self.confirmed() > known + 3), self.story())
        news = "".join(process.output()[old:] for process, old in zip(self.all, told, strict=True))
        for step in re.findall(r"\] restored (\d+)", news):
            self.assertGreaterEqual(int(step), known, self.story())

    def assert_says(self, machine: int, text: str) -> None:
        self.assertTrue(self.running[machine].says(text), f"no `{text}` in:\n{self.story()}")

    def assert_all_end(self, code: int) -> str:
        ended = [self.running.pop(machine) for machine in list(self.running)]
        codes = [process.exit_code() for process in ended]
        self.assertEqual(codes, [code] * len(ended), self.story())
        return "".join(process.output() for process in ended)

    def assert_starts_nothing(self, code: int, text: str) -> None:
        output = self.assert_all_end(code)
        self.assertIn(text, output)
        self.assertNotIn("[", output)

    def finish(self) -> None:
        (self.folder / "finish").touch()
        self.assertIn("run sea has finished", self.assert_all_end(0))

    def under_way(self, machines: int, *flags: object, shared: bool = False) -> None:
        self.create(machines, *flags, shared=shared)
        self.resume()
        self.assert_goes_on()

    def ask(self, *words: object, code: int = 0) -> str:
        return self.assertEnds(self.spawn(GRIDCAST, *words), code)


class ANamedRunGoesOn(NamedRunTest):
    def test_from_the_last_checkpoint_that_its_log_has_confirmed(self) -> None:
        confirmed = r"(checkpoint-\S+) is confirmed on disk"
        self.under_way(1, "--log", "info")
        self.ask("stop", "--at-checkpoint", "state-0")
        last = re.findall(confirmed, self.assert_all_end(NOT_FINISHED))[-1]
        self.assertTrue((self.disk(0) / last).is_dir())
        self.resume()
        self.assert_says(0, "is confirmed on disk")
        self.assertEqual(re.findall(confirmed, self.running[0].output())[0], last)

    def test_after_a_power_cut_that_took_a_disk(self) -> None:
        self.under_way(3)
        self.assertRegex(self.ask("status", "state-1"), r"Run +sea, attempt 1\n")
        for machine in range(3):  # In the end, none of the first disks is left.
            self.cut_power()
            shutil.rmtree(self.disk(machine))
            self.resume()
            self.assert_goes_on()
        self.assertIn('"attempt": 4', self.ask("status", "--json", "state-2"))
        self.finish()

    def test_from_the_folders_that_the_first_release_with_named_runs_stored(self) -> None:
        shutil.copytree(SOURCE / "tests/jobs/stored/named-1", self.folder, dirs_exist_ok=True)
        (self.folder / "model").symlink_to(self.program("flushes_each_step"))
        (self.folder / "finish").touch()
        words = ("--job-name", "sea", "--grid", "1x2", "--", "./model")
        self.assertIn("[1] restored 2\n", self.ask("resume", "--checkpoint-folder", "open", *words))
        self.ask("resume", "--checkpoint-folder", "stopped", *words, code=STOPPED)

    def test_from_a_run_that_had_no_name(self) -> None:
        self.machines, self.shared, self.flags = 3, False, ("--grid", "3x2")
        self.running = {at: self.command("run", at, "--checkpoints", "disk") for at in range(3)}
        self.all += self.running.values()
        self.assert_goes_on()
        self.cut_power()
        self.assertIn("holds a run already", self.assertEnds(self.command("create", 1), 2))
        self.assertEnds(self.command("create", 1, "--from-checkpoint"))
        self.resume()
        self.assert_goes_on()

    def test_on_one_machine(self) -> None:
        self.under_way(1)
        self.assertIn("already runs here", self.assertEnds(self.command("resume", 0), 2))
        self.cut_power()
        self.resume()
        self.assert_goes_on()
        self.finish()

    def test_in_the_same_attempt_when_one_machine_returns_with_an_empty_disk(self) -> None:
        self.under_way(3)
        self.cut_power([1])
        shutil.rmtree(self.disk(1))
        self.resume([1])
        self.assert_says(1, "joins attempt 1")
        self.assert_goes_on()
        self.finish()
        self.assertNotIn("attempt 2", self.output())

    def test_when_a_majority_reboots(self) -> None:
        self.under_way(3, shared=True)
        self.cut_power([0, 1])
        self.resume([0, 1])
        self.assert_goes_on()
        self.finish()

    def check_half(self, lost: list[int], left: int) -> None:
        self.under_way(4)
        self.cut_power(lost)
        self.assert_says(left, "leaves its attempt")
        self.assert_says(left, "waiting, because")
        self.assertIn("run sea waits here", self.ask("status", f"state-{left}", code=1))
        self.resume(lost)
        self.assert_goes_on()
        self.finish()

    def test_when_the_half_with_the_lowest_node_returns(self) -> None:
        self.check_half([0, 1], 2)

    def test_when_the_other_half_returns(self) -> None:
        self.check_half([2, 3], 0)

    def test_in_the_same_attempt_when_half_were_lost_one_by_one(self) -> None:
        self.under_way(4)
        for machine, nodes in ((2, 2), (3, 4)):
            self.cut_power([machine])
            self.assert_says(0, f"until {nodes} nodes are restarted")
        self.resume([2, 3])
        self.assert_goes_on()
        self.assert_says(3, "joins attempt 1")

    def test_on_spares_without_a_machine_and_takes_it_in_later(self) -> None:
        self.under_way(4, "--spares", "3,5")
        self.cut_power()
        shutil.rmtree(self.disk(0))
        self.resume([1, 2, 3])
        self.assert_says(1, "attempt 2 of run sea begins without")
        self.assert_goes_on()
        self.resume([0])
        self.assert_says(0, "joins attempt 2")
        self.assert_says(0, "[0] confirmed")
        self.finish()

    def test_from_a_disk_whose_machine_has_only_spares(self) -> None:
        self.under_way(4, "--spares", 2)
        self.cut_power([0])
        self.assert_goes_on()
        self.cut_power()
        shutil.rmtree(self.disk(1))
        self.resume()
        self.assert_goes_on()

    def test_when_it_has_run_out_of_restarts(self) -> None:
        self.under_way(3, "--restarts", 0)
        (self.folder / "fail").touch()
        self.assert_says(0, "exited with code 3")
        (self.folder / "fail").unlink()
        self.assert_goes_on()
        self.finish()

    def test_after_a_time_limit_though_its_ranks_exited_with_zero(self) -> None:
        self.under_way(2, shared=True)
        for process in self.running.values():
            process.signal(signal.SIGTERM)
        self.assert_all_end(128 + signal.SIGTERM)
        self.resume()
        self.assert_goes_on()

    def test_when_only_its_ranks_are_told_to_end_and_exit_with_zero(self) -> None:
        self.under_way(1, "--event-log", "events")
        events = map(json.loads, (self.folder / "events").read_text().splitlines())
        ranks = [event["pid"] for event in events if "pid" in event]
        for number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT):
            for rank in ranks:
                os.kill(rank, number)
        self.assert_says(0, "attempt 2 of run sea begins")
        self.assert_goes_on()

    def test_after_a_stop_at_a_checkpoint(self) -> None:
        self.under_way(3)
        self.ask("stop", "--at-checkpoint", "state-0")
        self.assert_all_end(NOT_FINISHED)
        self.resume()
        self.assert_goes_on()

    def test_with_its_records_damaged_on_one_disk(self) -> None:
        self.under_way(3)
        self.ask("stop", "--at-checkpoint", "state-0")
        self.assert_all_end(NOT_FINISHED)
        for record in [*self.disk(0).glob("named-*"), *self.disk(0).glob("confirmed-*")]:
            record.write_bytes(record.read_bytes()[:-1])
        self.resume()
        self.assert_goes_on()

    def test_without_a_machine_whose_disk_cannot_be_used(self) -> None:
        self.under_way(4, "--spares", "3,5")
        self.cut_power()
        shutil.rmtree(self.disk(0))
        self.disk(0).touch()
        self.resume()
        self.assert_goes_on()
        self.assert_says(0, "Not a directory")
        self.disk(0).unlink()
        self.assert_says(0, "[0] confirmed")

    def test_after_a_failure_without_a_machine_that_has_no_room_for_a_checkpoint(self) -> None:
        self.under_way(4, "--spares", "3,5", "--restarts", 0)
        large = self.disk(0) / f"checkpoint-99-{0:016x}-0"  # It seems to fill twice the room that is left.
        large.mkdir()
        size = (large / "part").write_bytes(os.urandom(64 << 20))
        for number in range(2 * shutil.disk_usage(large).free // size):
            (large / str(number)).symlink_to("part")
        (self.folder / "fail").touch()
        self.assert_says(1, "leaves its attempt")
        (self.folder / "fail").unlink()
        self.assert_goes_on()
        self.assertIn("attempt 2 of run sea begins without", self.story())
        self.assert_says(0, "no room for the next checkpoint")

    def test_without_a_node_that_keeps_stalling_though_no_rank_gets_to_a_save(self) -> None:
        words = ("--job-name", "sea", "--checkpoint-folder", "disk", "--grid", "3x3", "--spares", 1,
                 "--retire-below", "60%", "--event-log", "events", "--", self.program("saves_until_told"))
        self.ask("create", *words)
        job = self.spawn(GRIDCAST, "resume", *words)
        job.must_say("rank 4 is in process 4.")
        (self.folder / "no-saves").touch()
        events = map(json.loads, (self.folder / "events").read_text().splitlines())
        pid = next(it["pid"] for it in events if it.get("node") == 4)

        def has_retired() -> bool:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.45)
                os.kill(pid, signal.SIGCONT)
                time.sleep(0.05)
            return "node 4 has retired" in job.output()

        self.assertTrue(within(PATIENCE, has_retired), job.output())
        self.assertTrue(job.says("rank 4 is in process 8."), job.output())
        (self.folder / "end").touch()
        self.assertEqual(self.assertEnds(job).count("] passed"), 8)
        self.assertNotIn("attempt 2", job.output())

    def test_after_a_stop_that_reached_only_a_minority(self) -> None:
        self.under_way(3)
        self.cut_power()
        self.resume([0])
        self.assert_says(0, "waiting, because")
        self.ask("stop", "state-0", code=1)
        self.assertIn("not for good", self.assert_all_end(STOPPED))
        self.resume()
        self.assert_goes_on()

    def test_for_all_it_says_after_a_stop_that_most_disks_could_not_record(self) -> None:
        self.under_way(3)
        for machine in (1, 2):  # A link to itself is in the record's way.
            name = min(self.disk(machine).glob("named-*")).name[:-1] + "1"
            (self.disk(machine) / name).symlink_to(name)
        self.ask("stop", "state-0")
        self.assertNotIn("stopped for good", self.assert_all_end(STOPPED))

    def test_on_other_hosts_and_the_first_ones_give_way(self) -> None:
        self.under_way(2, shared=True)
        first, self.network = list(self.running.values()), self.network.rsplit(".", 1)[0] + ".0"
        self.resume()
        for process in first:
            self.assertIn("resumed on other machines", self.assertEnds(process, 2))
        self.assert_goes_on()
        old = max(map(int, re.findall(r"\] confirmed (\d+)", first[0].output())))
        self.assertLessEqual(old, int(re.findall(r"restored (\d+)", self.running[0].output())[0]))
        self.finish()


class ANamedRunStartsNothing(NamedRunTest):
    def test_once_it_has_finished_even_on_a_machine_that_was_away(self) -> None:
        self.under_way(4, "--spares", "3,5")
        self.cut_power([0])
        self.assert_goes_on()
        self.finish()
        shutil.rmtree(self.disk(1))
        self.resume()
        self.assert_starts_nothing(0, "has finished")

    def test_once_it_was_stopped_until_it_is_created_again(self) -> None:
        self.under_way(3)
        self.ask("stop", "state-1")
        self.assert_all_end(STOPPED)
        self.resume()
        self.assert_starts_nothing(STOPPED, "stopped for good")
        self.assertEnds(self.command("create", 2, "--from-checkpoint"))
        self.resume()
        self.assert_goes_on()

    def test_if_all_its_disks_are_unmounted(self) -> None:
        self.under_way(3)
        self.cut_power()
        for machine in range(3):
            self.disk(machine).rename(self.folder / f"away-{machine}")
        self.resume()
        self.assert_starts_nothing(2, "no record of the run sea")
        self.assertEqual(list(self.folder.glob("disk-*")), [])

    def test_without_a_majority_of_its_disks_unless_it_is_told_to(self) -> None:
        self.under_way(2)
        self.cut_power()
        shutil.rmtree(self.disk(0))
        self.resume()
        for machine in range(2):
            self.assert_says(machine, "only 1 of the run's 2 disks")
        self.assertNotIn("[", self.running[0].output())
        self.cut_power()
        self.resume(None, "--lost-disks")
        self.assert_goes_on()

    def test_with_too_few_machines_and_says_so_when_out_of_patience(self) -> None:
        self.create(3)
        self.resume([0], "--patience", "3s")
        self.assert_starts_nothing(LACKS_MACHINES, "have not come")

    def test_with_another_command(self) -> None:
        self.create(1)
        for other in (
            lambda: self.command("resume", 0, words="--days 8"),
            lambda: self.command("resume", 0, "--ranks-per-node", 2),
        ):
            self.assertIn("another command: --job-name sea --grid 1x2", self.assertEnds(other(), 2))
        self.assertIn("holds a run already", self.assertEnds(self.command("create", 0), 2))
        plain = self.command("run", 0, "--checkpoints", "disk")
        self.assertIn("only `gridcast resume`", self.assertEnds(plain, 1))

    def test_on_a_machine_that_brings_another_command_to_a_live_attempt(self) -> None:
        self.under_way(3)
        self.cut_power([2])
        shutil.rmtree(self.disk(2))
        other = self.command("resume", 2, words="--days 8")
        self.assertIn("another command", self.assertEnds(other, 2))

    def test_on_a_machine_where_it_was_created_anew(self) -> None:
        self.under_way(3)
        self.cut_power()
        shutil.rmtree(self.disk(2))
        self.assertEnds(self.command("create", 2))
        self.resume()
        self.assertIn("holds another run", self.assertEnds(self.running[2], 2))

    def test_once_attempts_that_backed_off_have_kept_failing(self) -> None:
        (self.folder / "fail").touch()
        self.create(1, "--restarts", 0, "--attempts", 2)
        self.resume()
        output = self.assert_all_end(1)
        self.assertIn("backs off for 1 s, after 1 attempt", output)
        self.assertIn("2 attempts in a row have failed", output)

    def test_once_attempts_have_kept_failing_after_their_last_save(self) -> None:
        for name in ("finish", "fail-last"):
            (self.folder / name).touch()
        self.create(2, "--attempts", 2)
        self.resume()
        self.assertIn("2 attempts in a row have failed", self.assert_all_end(1))


class ANamedRunThatIsCreatedAgain(NamedRunTest):
    def setUp(self) -> None:
        super().setUp()
        self.under_way(1)
        self.ask("stop", "--at-checkpoint", "state-0")
        self.assert_all_end(NOT_FINISHED)

    def test_is_refused_another_grid(self) -> None:
        self.flags = ("--grid", "2x2")
        self.assertEnds(self.command("create", 0, "--from-checkpoint"), 2)

    def test_has_made_no_attempt_in_vain(self) -> None:
        self.command("create", 0, "--from-checkpoint").must_say("is recorded")
        self.resume()
        self.running[0].must_say("of run sea begins")
        self.assertNotIn("in vain", self.running[0].output())


class ANamedRunIsKept(NamedRunTest):
    def test_by_a_unit_that_systemd_finds_sound(self) -> None:
        if not shutil.which("systemd-analyze"):
            self.skipTest("systemd is not installed")
        unit = shutil.copy(SOURCE / "tools/gridcast@.service", self.folder / "gridcast@sea.service")
        self.assertNotIn("gridcast", self.assertEnds(self.spawn("systemd-analyze", "verify", unit)))

    def test_by_a_script_that_slurm_requeues(self) -> None:
        probe = self.spawn("sh", "-c", "command -v slurmctld && unshare --net --pid --fork true")
        if probe.exit_code() != 0:
            self.skipTest("it needs root, and the packages in the group `slurm`")
        self.create(1)
        # Slurm looks at time limits only twice a minute, and holds a requeued job back for two.
        # It kills one that starts again in the same second, whose credential is still revoked.
        script = """
            job=$(sbatch --parsable --output log --nodes 2 "$@")
            is_queued() { sleep 0.5; [ -n "$(squeue -h)" ]; }
            while is_queued && ! grep -qs 'confirmed 3' log; do :; done
            scancel --batch --signal=USR1 $job
            while is_queued && [ -z "$(squeue -h --states PENDING)" ]; do :; done
            sleep 2
            scontrol update job $job StartTime=now
            while is_queued && ! grep -q 'attempt 2' log; do :; done
            touch finish
            while is_queued; do :; done
            cat log "$(dirname $SLURM_CONF)"/slurm*.log
            scontrol show job $job | grep JobState=COMPLETED"""
        slurm = self.spawn(
            *(SOURCE / "tests/launch/private-slurm", "sh", "-c", script, "sh"),
            *(SOURCE / "tools/gridcast-resume.sbatch", GRIDCAST, "resume", "--job-name", "sea"),
            *("--checkpoint-folder", self.disk(0), *self.flags),
            *("--", self.program("flushes_each_step")),
        )
        self.all.append(slurm)
        first, second = self.assertEnds(slurm).split("attempt 2 of run sea begins")
        self.assertIn("it has saved to disk", first)
        self.assertIn("requeueing job", first)
        last = max(map(int, re.findall(r"confirmed (\d+)", first)))
        self.assertIn(f"restored {last + 1}", second)
        self.assertIn("run sea has finished", second)


if __name__ == "__main__":
    main()
