"""The archive is the whole job's, and no machine's flags, folder or clock keep a checkpoint from it."""

import json
import os
import re
import signal
from pathlib import Path

from harness import BUILD, GRIDCAST, PATIENCE, main, unsanitized, wait_until, within
from network.sites_test import Site
from troubled_run import TroubledRun


class AnArchive(TroubledRun, Site):
    def archived(self) -> list[Path]:
        return list(self.folder.glob("archive/*/checkpoint-*"))

    def test_that_a_standby_was_not_given_keeps_that_out(self) -> None:
        self.plan(3, standbys=1)
        self.create()
        for at in range(3):
            self.start(at, "--archive", "archive")
        self.machines[0].must_say("confirmed 2")
        self.assertIn("other settings", self.assertEnds(self.start(3), 2))

    def test_or_a_number_to_keep_that_differs_between_machines_is_refused(self) -> None:
        self.plan(2)
        for setting, value in ("archive", "archive"), ("keep", 0):
            self.start(0, verb="run")
            self.start(1, f"--{setting}", value, verb="run")
            self.assertNotIn(0, [machine.exit_code() for machine in self.machines.values()])
            self.assertRegex(self.output(), rf"\b{setting}\b.*\b(a folder|0)\b")
            self.assertNotIn("restored", self.output())

    def test_is_where_the_command_says_though_the_ranks_script_goes_elsewhere(self) -> None:
        (self.folder / "scratch").mkdir()
        job = self.spawn(
            *(GRIDCAST, "run", "--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", self.folder / "disk"),
            *("--archive", "archive", "--", "sh", "-c", f"cd scratch && exec {self.program('steered')}"),
        )
        job.must_say("confirmed 2")
        wait_until(lambda: list(self.folder.glob("**/archive-*/checkpoint-*")), "a copy")
        self.assertTrue(self.archived())

    def freeze(self) -> None:
        """The archive is a file system of its own, on which every write then hangs, and outlasts SIGKILL."""
        setup = "mkdir archive && mkfs.ext4 -q archive.img 16M && mount -o loop archive.img archive"
        entry = self.entries[0] = ["nsenter", "-t", self.enclosure("-m", setup).pid, "-m", "-w"]
        self.plan(1, "--archive", "archive", "--archive-interval", "0s", "--disk-timeout", "3s", columns=3)
        self.under_way()
        wait_until(lambda: re.search(r"Archive +copied \d+ s ago", self.must_end(self.on(0, "status"))), "a copy")
        self.addCleanup(self.succeed, *entry, "fsfreeze", "--unfreeze", "archive")
        self.succeed(*entry, "fsfreeze", "--freeze", "archive")
        self.assertTrue(self.machines[0].says("has not finished in `disk-timeout`"))

    def test_that_hangs_holds_up_no_restart_and_no_end_and_shows_its_age(self) -> None:
        self.freeze()
        status = json.loads(self.must_end(self.on(0, "status", "--json")))
        self.assertGreaterEqual(status["seconds_since_copy_in_archive"], 2)
        dead = self.process_of(1)
        os.kill(dead, signal.SIGKILL)
        self.assertTrue(within(PATIENCE, lambda: self.process_of(1) != dead), self.output())
        self.assertTrue(self.goes_on(), self.output())
        self.steer("finish")
        self.assert_all_end(0)

    def test_that_fails_shows_in_the_status(self) -> None:
        (self.folder / "archive").touch()
        self.plan(1, "--archive", "archive", columns=2)
        self.under_way()
        self.assertTrue(self.machines[0].says("was not archived"))
        self.assertRegex(self.must_end(self.on(0, "status")), "Archive +no copy is known")

    @unsanitized
    def test_gets_whole_rounds_from_machines_whose_clocks_differ(self) -> None:
        self.plan(3, "--archive", "archive", "--may-differ", "CLOCK_SHIFT")
        self.under_way()
        wait_until(self.archived, "the first copy")
        confirmed = self.cut_power()
        for at, shift in enumerate([0, 5000, 0]):  # Only one finds that the hour has passed.
            self.entries[at] = ["env", f"LD_PRELOAD={BUILD}/tests/jobs/libshifted_clock.so", f"CLOCK_SHIFT={shift}"]
        self.assert_resumes(confirmed, unless="lacks some ranks")
        self.assertTrue(within(PATIENCE, lambda: not list(self.folder.glob("archive/*/partial-*"))))
        wait_until(lambda: len(self.archived()) == 2, "the second copy")


if __name__ == "__main__":
    main()
