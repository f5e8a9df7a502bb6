"""An operator lists and copies a run's checkpoints, and goes back to a kept, copied or archived one."""

import json
import os
import re
import shutil

from harness import main, wait_until, within
from named_runs.named_runs_test import NOT_FINISHED, STOPPED, NamedRunTest
from network.sites_test import Site
from troubled_run import TroubledRun


class OlderCheckpointsTest(NamedRunTest):
    def disks(self) -> list[object]:
        return sorted({self.disk(machine) for machine in range(self.machines)})

    def listed(self, kind: str, *folders: object) -> list[tuple[str, int]]:
        """Each one's name and step."""
        listing = self.ask("checkpoints", *(folders or self.disks()))
        found = re.findall(rf"^(checkpoint-\S+): .*{kind}.* step=(\d+)", listing, re.MULTILINE)
        return [(name, int(step)) for name, step in found]

    def pause(self) -> None:
        self.ask("stop", "--at-checkpoint", "state-0")
        self.assert_all_end(NOT_FINISHED)

    def assert_resumes_from(self, step: int) -> None:
        self.all.clear()
        self.resume()
        self.assert_says(0, "] restored")
        self.assertIn(f"] restored {step}\n", self.running[0].output())
        self.assert_goes_on()

    def go_back(self, name: str, *machines: int) -> str:
        """On these, or else on all."""
        words = "--from-checkpoint", "--source", name
        return "".join(self.assertEnds(self.command("create", at, *words)) for at in machines or range(self.machines))


class OlderCheckpoints(OlderCheckpointsTest):
    def check_going_back(self, shared: bool) -> None:
        self.under_way(3, shared=shared)
        self.assertRegex(self.ask("status", "state-1"), r"On disk +saved \d+ s ago\n")
        self.assertIn("seconds_since_checkpoint_on_disk", json.loads(self.ask("status", "--json", "state-1")))
        self.pause()
        [(first, step)], [(last, last_step)] = self.listed("kept"), self.listed("newest")
        self.assertLess(step, last_step)
        self.go_back(first)
        self.assert_resumes_from(step)
        self.pause()
        self.assertEqual(self.listed("kept"), [(last, last_step), (first, step)])
        self.assertEqual(self.ask("checkpoints", "--verify", *self.disks()).count("  verified\n"), 3)
        self.assertEqual(self.listed("held"), [(first, step)])
        self.ask("checkpoints", "--release", "--name", first, *self.disks())
        self.assertEqual(self.listed("held"), [])

    def test_one_is_kept_by_default_and_the_run_goes_back_to_it(self) -> None:
        self.check_going_back(shared=False)

    def test_the_run_goes_back_in_a_shared_folder(self) -> None:
        self.check_going_back(shared=True)

    def test_a_disk_that_lacks_the_source_says_so_and_is_reopened_too(self) -> None:
        self.under_way(3)
        [(first, step)] = self.listed("kept")
        self.ask("stop", "state-0")
        self.assert_all_end(STOPPED)
        [kept] = self.disk(1).glob("kept-*")
        shutil.rmtree(kept)
        self.assertIn("this disk lacks", self.go_back(first, 1))
        self.assertNotIn("this disk lacks", self.go_back(first, 0, 2))
        self.all.clear()
        self.resume([1])
        self.assert_says(1, "waiting, because")
        self.resume([0, 2])
        self.assert_says(0, f"] restored {step}\n")

    def test_a_copy_out_of_a_live_run_begins_another(self) -> None:
        self.under_way(3)
        self.assertIn("has all of", self.ask("checkpoints", *self.disks(), "--copy-to", "copy"))
        [(_, step)] = self.listed("copied", "copy")
        self.cut_power()
        words = ("--from-checkpoint", "--source", "copy")
        self.assertIn("holds a run already", self.assertEnds(self.command("create", 0, *words), 2))
        for disk in self.disks():
            shutil.rmtree(str(disk))
        self.assertEnds(self.command("create", 2, *words))
        self.assert_resumes_from(step)

    def test_each_machine_adds_its_own_parts_to_a_copy(self) -> None:
        self.under_way(3)
        [(name, step)] = self.listed("kept")
        words = ("--name", name, "--copy-to", "copy")
        self.assertIn("still lacks rank", self.ask("checkpoints", self.disk(0), *words, code=1))
        self.assertIn("not in these folders", self.ask("checkpoints", "--verify", "copy", code=1))
        self.ask("checkpoints", self.disk(1), *words)
        self.ask("checkpoints", "--verify", "copy")
        with open(self.folder / "copy/rank-4", "r+b") as part:
            part.seek(-1, 2)
            part.write(b"x")
        self.assertIn("rank-4 is damaged", self.ask("checkpoints", "--verify", "copy", code=1))

    def test_the_archive_outlives_every_disk(self) -> None:
        self.under_way(3, "--archive", "archive", "--archive-interval", "0s")
        wait_until(lambda: len(list(self.folder.glob("archive/*/checkpoint-*"))) > 1, "two in the archive")
        self.cut_power()
        for disk in self.disks():
            shutil.rmtree(str(disk))
        name, step = self.listed("archived", "archive")[0]
        self.assertEnds(self.command("create", 1, "--from-checkpoint", "--source", "archive"))
        self.assert_resumes_from(step)
        self.pause()
        self.assertEqual(self.listed("held", "archive"), [(name, step)])

    def test_a_source_that_is_not_there_changes_nothing(self) -> None:
        self.under_way(1)
        self.pause()
        before = sorted(self.disk(0).rglob("*"))
        for source, text in (("checkpoint-1-0000000000000001-1", "has no checkpoint-"), ("nowhere", "holds a run")):
            self.assertIn(text, self.assertEnds(self.command("create", 0, "--from-checkpoint", "--source", source), 2))
        self.assertEqual(sorted(self.disk(0).rglob("*")), before)


class ASmallDisk(TroubledRun, Site):
    def test_that_is_full_fails_a_request_to_go_back_with_another_code_than_bad_input(self) -> None:
        self.plan(1, "--keep", 0, columns=2)
        mounts = self.enclosure("-m", "mkdir disk-0 && mount -t tmpfs -o size=1m none disk-0")
        self.entries[0] = ["nsenter", "-t", mounts.pid, "-m", "-w"]
        self.under_way()
        self.cut_power()
        name = self.must_end(self.on(0, "checkpoints", "disk-0")).partition(":")[0]
        self.spawn(*self.entries[0], "cp", "/dev/zero", "disk-0/filler").exit_code()
        command = self.start(0, "--from-checkpoint", "--source", name, verb="create")
        self.assertIn("No space", self.assertEnds(command, 1))

    def test_with_room_for_two_checkpoints_refuses_no_save_and_keeps_its_machine(self) -> None:
        self.plan(3, "--keep", 5, "--keep-interval", "0s", columns=2)
        self.steer("bytes", 1 << 20)  # So a checkpoint takes 4 MiB of each disk.
        mounts = self.enclosure("-m", "mkdir disk-1 && mount -t tmpfs -o size=9m none disk-1")
        self.entries[1] = ["nsenter", "-t", mounts.pid, "-m", "-w"]
        self.under_way()
        self.assertTrue(self.goes_on(10), self.output())
        self.assert_resumes(self.cut_power(), unless="no room|No space")
        self.assertTrue(self.goes_on(10), self.output())
        self.assertNotRegex(self.output(), "no room|No space|attempt 3")

    def test_with_room_for_a_source_and_its_own_share_gets_a_place(self) -> None:
        self.plan(4, standbys=1, columns=2)
        self.steer("bytes", 1 << 20)  # So a copy takes 8 MiB, and a checkpoint 4 MiB of each disk.
        self.under_way()
        self.must_end(self.on(0, "checkpoints", *self.folder.glob("disk-*"), "--copy-to", "copy"))
        self.cut_power()
        for disk in self.folder.glob("disk-*"):
            shutil.rmtree(disk)
        mounts = self.enclosure("-m", "mkdir disk-0 && mount -t tmpfs -o size=14m none disk-0")
        self.entries[0] = ["nsenter", "-t", mounts.pid, "-m", "-w"]
        self.must_end(self.start(0, "--from-checkpoint", "--source", "copy", verb="create"))
        self.start_all()
        self.wait_for(lambda: self.last("confirmed") > 9, unless="no room|No space|none here has the run's record")

    def test_with_room_for_two_checkpoints_refuses_no_save_while_the_archive_hangs(self) -> None:
        self.plan(3, "--archive", "archive", columns=2)
        self.steer("bytes", 1 << 20)
        mounts = self.enclosure("-m", "mkdir disk-1 && mount -t tmpfs -o size=9m none disk-1")
        self.entries[1] = ["nsenter", "-t", mounts.pid, "-m", "-w"]
        self.create()
        [run] = self.disk(0).glob("run-*")
        listed = self.folder / "archive" / run.name.replace("run", "archive") / "checkpoint-0-0000000000000001-1"
        listed.mkdir(parents=True)
        os.mkfifo(listed / "description")  # Nobody writes to it, so to open it hangs.
        self.start_all()
        self.wait_for(lambda: self.last("confirmed") >= 10, unless="no room|No space")

    def test_is_never_filled_with_kept_ones_so_the_program_can_write_there_too(self) -> None:
        self.plan(3, "--keep", 5, "--keep-interval", "0s", columns=2)
        self.steer("bytes", 1 << 20)
        mounts = self.enclosure("-m", "mkdir disk-1 && mount -t tmpfs -o size=13m none disk-1")
        self.entries[1] = ["nsenter", "-t", mounts.pid, "-m", "-w"]
        self.under_way()
        self.assertTrue(self.goes_on(10), self.output())
        self.assertFalse(within(2, lambda: shutil.disk_usage(f"/proc/{mounts.pid}/cwd/disk-1").free < 1 << 20))


if __name__ == "__main__":
    main()
