"""What cannot be read is unknown, and a checkpoint of any kind is no empty folder."""

import os
import shutil

from harness import GRIDCAST, Process, main
from named_runs.older_checkpoints_test import OlderCheckpointsTest


class ABackup(OlderCheckpointsTest):
    def back_up(self) -> None:
        """Leaves a `copy` and an `archive`, and no disk."""
        self.under_way(1, "--archive", "archive")
        self.pause()
        self.ask("checkpoints", self.disk(0), "--copy-to", "copy")
        self.disk(0).rename(self.folder / "old")

    def test_in_a_jobs_folder_is_no_first_start(self) -> None:
        self.back_up()
        for pattern in "copy/*", "copy/rank-*", "archive/*", "old/kept-*":
            self.disk(0).mkdir()
            self.assertEnds(self.spawn("cp", "-r", *self.folder.glob(pattern), self.disk(0)))
            self.assertIn("--source FOLDER", self.assertEnds(self.command("create", 0), 2))
            self.assertIn("--source FOLDER", self.assertEnds(self.command("run", 0, "--checkpoints", "disk"), 1))
            shutil.rmtree(self.disk(0))

    def test_is_not_taken_to_be_in_a_folder_with_a_persons_own_files(self) -> None:
        (self.folder / "disk-0/rank-1").mkdir(parents=True)
        for name in "description", "rank-0":
            (self.folder / "disk-0" / name).write_text("What this run is for.\n")
        self.under_way(1)
        self.ask("checkpoints", self.disk(0), "--verify")

    def test_in_a_runs_folder_hides_none_of_its_later_checkpoints(self) -> None:
        self.back_up()
        (self.folder / "copy").rename(self.disk(0))
        self.assertEnds(self.command("create", 0, "--from-checkpoint", "--source", self.disk(0)))
        self.resume()
        self.assert_goes_on()
        self.pause()
        self.ask("checkpoints", self.disk(0), "--copy-to", "later")
        [(_, step)] = self.listed("copied", "later")
        self.assertGreaterEqual(step, self.confirmed())

    def test_with_a_rank_under_another_name_is_not_verified(self) -> None:
        self.back_up()
        part = self.folder / "copy/rank-1"
        for name in "rank-1.partial", "rank-01", "rank-1.copy.gz":
            part = part.rename(part.with_name(name))
            self.assertIn("not in these folders: rank 1", self.ask("checkpoints", "copy", "--verify", code=1))
            self.assertEnds(self.command("create", 0, "--from-checkpoint", "--source", "copy"), 2)

    def test_with_no_whole_description_fails_the_verification_of_all(self) -> None:
        self.back_up()
        for file in self.folder.glob("copy/description*"):
            os.truncate(file, 20)
        self.assertIn("no whole description", self.ask("checkpoints", "archive", "copy", "--verify", code=1))

    def test_whose_records_cannot_be_read_does_not_vote_as_its_disk(self) -> None:
        self.under_way(2)
        self.pause()
        shutil.copytree(self.disk(0), self.folder / "backup")
        shutil.rmtree(self.disk(0))
        (self.folder / "backup").rename(self.disk(0))
        for record in self.disk(0).glob("confirmed-*"):
            os.truncate(record, 0)
        self.resume()
        self.assert_says(1, "only as a copy or a backup")


class AnUnlistedCheckpoint(OlderCheckpointsTest):
    def spawn(self, *words: object, **options: object) -> Process:
        """Root reads everything, unless it gives that up."""
        modest = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
        process: Process = super().spawn(*(modest if words[0] == GRIDCAST else []), *words, **options)
        return process

    def test_is_waited_for_and_not_taken_for_lost(self) -> None:
        self.under_way(1)
        self.pause()
        [folder] = self.disk(0).glob("checkpoint-*")
        folder.chmod(0)
        self.resume()
        self.assert_says(0, f"{folder.name}: Permission denied")
        folder.chmod(0o755)
        self.assert_goes_on()

    def test_passes_no_verification_though_other_disks_have_its_parts(self) -> None:
        self.under_way(3)
        self.pause()
        [folder] = self.disk(0).glob("checkpoint-*")
        folder.chmod(0)
        self.addCleanup(folder.chmod, 0o755)
        self.assertIn("Permission denied", self.ask("checkpoints", "--verify", *self.disks(), code=1))


if __name__ == "__main__":
    main()
