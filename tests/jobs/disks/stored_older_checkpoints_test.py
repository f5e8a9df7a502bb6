"""The kept checkpoints, archives and copies of version 1 verify, and go on to the bits of a calm run."""

import shutil

from disks.stored_runs_test import StoredOceanTest
from harness import GRIDCAST, SOURCE, main

OLDER = "checkpoint-1-d29556ccc982028b-226"  # Of step 100. The newest is of step 130.


class StoredOlderCheckpoints(StoredOceanTest):
    stored = SOURCE / "tests/jobs/stored/601d2a44"

    def assert_verified(self, count: int, *folders: str) -> None:
        listing = self.assertEnds(self.spawn(GRIDCAST, "checkpoints", "--verify", *folders))
        self.assertEqual(listing.count("  verified\n"), count, listing)

    def begin_from(self, source: str, count: int) -> None:
        self.take("kept", 3, lost="disk-*")
        shutil.copytree(self.stored / source, self.folder / source)
        self.assert_verified(count, source)
        disks, self.disks = self.disks, self.disks[:1]
        self.on_all("create", "--from-checkpoint", "--source", source)
        self.disks = disks

    def test_a_run_goes_back_to_a_kept_one(self) -> None:
        self.take("kept", 3)
        self.assert_verified(2, *self.disks)
        self.on_all("create", "--from-checkpoint", "--source", OLDER)
        self.assert_resumes(100)

    def test_a_run_that_has_gone_back_goes_on_from_there(self) -> None:
        self.take("gone-back", 3)
        self.assert_verified(2, *self.disks)
        self.assert_resumes(100)

    def test_a_run_goes_on_filling_its_archive(self) -> None:
        self.take("kept", 3, "--archive", "archive", "--archive-interval", "0s")
        shutil.copytree(self.stored / "archive", self.folder / "archive")
        self.assert_resumes(130)
        self.assert_verified(2, "archive")
        self.assertFalse(list(self.folder.glob(f"archive/*/{OLDER}")))

    def test_a_run_begins_from_an_archive(self) -> None:
        self.begin_from("archive", 2)
        self.assert_resumes(130)

    def test_a_run_begins_from_a_copy(self) -> None:
        self.begin_from("copy", 1)
        self.assert_resumes(130)


if __name__ == "__main__":
    main()
