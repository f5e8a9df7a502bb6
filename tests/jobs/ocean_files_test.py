"""The ocean example loses no result and no checkpoint, and ends when it cannot go on."""
import re
import shutil

from harness import SOURCE, CannotRun, JobTest, main


class OceanFiles(JobTest):
    def sail(self, folder, steps, tile=16, *more, grid="2x2", restarts=1, strike=None):
        once = '[ $GRIDCAST_RANK = 0 ] && mkdir struck 2>/dev/null && export $0; exec "$@"'
        wrapper = ["sh", "-c", once, f"GRIDCAST_STRIKE={strike}"] if strike else []
        return self.launch("--grid", grid, "--restarts", restarts, "--", *wrapper,
                           self.built("examples/ocean_model"), folder, steps, tile, *more)

    def files(self, folder):
        return {file.name: file.read_bytes() for file in (self.folder / folder).iterdir()}

    def test_a_kill_between_the_last_checkpoint_and_the_last_picture_loses_no_result(self):
        calm = self.assertEnds(self.sail("calm", 50))
        # One allgather and five calls a step come before the last gather.
        rough = self.assertEnds(self.sail("rough", 50, strike=f"kill:prepared:{1 + 5 * 50 + 1}"))
        if "starting from step 50" not in rough:
            raise CannotRun(f"the kill did not strike there:\n{rough}")
        self.assertIn(re.search(r"step 50: variance.*", calm)[0], rough)
        self.assertEqual(self.files("rough")["sea.png"], self.files("calm")["sea.png"])

    def test_checkpoints_that_cannot_be_used_are_not_overwritten(self):
        self.assertEnds(self.sail("sea", 100))
        saved = self.files("sea")
        for reason, other in (("past the last", {"steps": 60}),
                              ("another grid or tile", {"steps": 100, "tile": 17}),
                              ("another grid or tile", {"steps": 100, "grid": "2x3"})):
            self.assertIn(reason, self.assertEnds(self.sail("sea", **other), 2))
            self.assertEqual(self.files("sea"), saved)
        self.assertIn("starting from step 100", self.assertEnds(self.sail("sea", 110)))

    def test_a_read_error_is_not_taken_for_damage(self):
        self.assertEnds(self.sail("sea", 50))
        newest = self.folder / "sea/tile-2.0"
        newest.rename(self.folder / "aside")
        newest.symlink_to("/proc/self/mem")  # It opens, and its first byte gives EIO.
        self.assertIn("tile-2.0 cannot be read", self.assertEnds(self.sail("sea", 60), 2))
        (self.folder / "aside").replace(newest)
        self.assertIn("starting from step 50", self.assertEnds(self.sail("sea", 60)))

    def test_another_ranks_checkpoint_is_neither_loaded_nor_overwritten(self):
        self.assertEnds(self.sail("sea", 50))
        shutil.copy(self.folder / "sea/tile-1.0", self.folder / "sea/tile-2.0")
        saved = self.files("sea")
        self.assertIn("tile-2.0 holds step 50 of rank 1", self.assertEnds(self.sail("sea", 100), 2))
        self.assertEqual(self.files("sea"), saved)

    def test_a_checkpoint_that_is_copied_over_the_other_counts_once(self):
        self.assertEnds(self.sail("sea", 75))
        shutil.copy(self.folder / "sea/tile-2.1", self.folder / "sea/tile-2.0")
        self.assertIn("starting from step 75", self.assertEnds(self.sail("sea", 80)))

    def test_a_copied_checkpoint_does_not_make_up_for_another_ranks(self):
        self.assertEnds(self.sail("sea", 50))
        shutil.copy(self.folder / "sea/tile-2.0", self.folder / "sea/tile-2.1")
        (self.folder / "sea/tile-3.0").unlink()
        self.check_that_it_stops("step 50 was saved, but tile-3.0 is missing.")

    def check_that_it_stops(self, message: str) -> None:
        saved = self.files("sea")
        self.assertIn(message, self.assertEnds(self.sail("sea", 200), 2))
        self.assertEqual(self.files("sea"), saved)

    def test_the_ocean_stops_while_ranks_files_are_away_and_goes_on_once_they_are_back(self):
        self.assertEnds(self.sail("whole", 100))
        for ranks in "3", "0", "012":
            shutil.copytree(self.folder / "whole", self.folder / "sea", dirs_exist_ok=True)
            for file in self.folder.glob(f"sea/tile-[{ranks}].*"):
                file.unlink()
            self.check_that_it_stops("step 100 was saved, but " + ", ".join(f"tile-{rank}.0 is missing" for rank in ranks) + ".")
        shutil.copytree(self.folder / "whole", self.folder / "sea", dirs_exist_ok=True)
        self.assertIn("starting from step 100", self.assertEnds(self.sail("sea", 110)))

    def test_the_ocean_stops_if_one_rank_has_only_much_older_checkpoints(self):
        self.assertEnds(self.sail("old", 50))
        self.assertEnds(self.sail("sea", 150))
        for file in self.folder.glob("old/tile-1.*"):
            shutil.copy(file, self.folder / "sea")
        self.check_that_it_stops("step 150 was saved, but tile-1.0 holds step 50.")

    def test_the_ocean_stops_if_damage_leaves_no_whole_checkpoint(self):
        self.assertEnds(self.sail("sea", 100))
        for pattern in "sea/tile-2.*", "sea/tile-*":
            for file in self.folder.glob(pattern):
                file.write_bytes(file.read_bytes()[:-1])
            self.check_that_it_stops("tile-2.0 is damaged, tile-2.1 is damaged")

    def test_a_ranks_own_folder_that_is_away_is_not_made_anew(self):
        def sail(steps: int):
            return self.launch("--grid", "2x2", "--programs-differ", "--", "sh", "-c", f'exec "$0" disk-$GRIDCAST_RANK/sea {steps} 16',
                               self.built("examples/ocean_model"))

        self.assertEnds(sail(100))
        (self.folder / "disk-1").rename(self.folder / "away")
        self.assertIn("tile-1.0 is missing", self.assertEnds(sail(110), 2))
        self.assertFalse((self.folder / "disk-1").exists())
        (self.folder / "away").rename(self.folder / "disk-1")
        self.assertIn("starting from step 100", self.assertEnds(sail(110)))

    def test_checkpoints_that_come_back_during_a_fresh_run_are_not_overwritten(self):
        self.assertEnds(self.sail("disk", 50, 17))
        saved = self.files("disk")
        for link, target in ("sea", "empty"), ("mounted", "disk"):
            (self.folder / target).mkdir(exist_ok=True)
            (self.folder / link).symlink_to(target)
        job = self.sail("sea", 10**9, 16, 1)
        job.must_say("starting from step 0")
        (self.folder / "mounted").replace(self.folder / "sea")
        self.assertIn(job.exit_code(), (1, 2), job.output())
        for name in filter(lambda name: name.startswith("tile"), saved):
            self.assertEqual(self.files("disk")[name], saved[name], name)

    def test_checkpoints_of_version_1_still_open(self):
        shutil.copytree(SOURCE / "tests/jobs/stored/ocean-1", self.folder / "sea")
        output = self.assertEnds(self.sail("sea", 50, 6))
        self.assertIn("starting from step 50", output)
        self.assertIn("bits f42980c5e9946ce4", output)  # As the run that saved them printed.
        self.assertIn("starting from step 50", self.assertEnds(self.sail("sea", 100, 6)))

    def test_a_checkpoint_that_is_only_in_the_others_place_is_not_overwritten(self):
        self.assertEnds(self.sail("sea", 75))
        (self.folder / "sea/tile-2.1").replace(self.folder / "sea/tile-2.0")
        saved = self.files("sea")
        self.assertIn("tile-2.0 holds step 75, which belongs in", self.assertEnds(self.sail("sea", 100), 2))
        self.assertEqual(self.files("sea"), saved)

    def test_a_damaged_header_is_not_taken_for_another_oceans(self):
        self.assertEnds(self.sail("sea", 50))
        for offset in 0, 8, 13:  # The rows, the tile and the step.
            shutil.copytree(self.folder / "sea", self.folder / f"sea-{offset}")
            with open(self.folder / f"sea-{offset}/tile-2.0", "r+b") as newest:
                newest.seek(offset)
                newest.write(b"\x07")
            self.assertIn("starting from step 25", self.assertEnds(self.sail(f"sea-{offset}", 50)))

    def test_a_picture_that_cannot_be_written_fails_the_job_and_spares_the_old_one(self):
        self.assertEnds(self.sail("sea", 5, grid="1x1"))
        picture = self.files("sea")["sea.png"]
        # No file may grow beyond a block, and the signal for trying is ignored, as on a full disk.
        job = self.launch("--grid", "1x1", "--", "sh", "-c", 'trap "" XFSZ; ulimit -f 1; exec "$@"', "sh",
                          self.built("examples/ocean_model"), "sea", 10, 32)
        self.assertIn("sea.png", self.assertEnds(job, 1))
        self.assertEqual(self.files("sea")["sea.png"], picture)

    def test_the_job_ends_when_a_rank_has_used_up_its_restarts(self):
        draft = self.folder / "sea/tile-3.1.new"
        draft.parent.mkdir()
        draft.symlink_to("/dev/full")
        job = self.sail("sea", 60, 8, 1, restarts=0)
        self.assertIn("did not come back in 1 s: 3.", self.assertEnds(job, 1))


if __name__ == "__main__":
    main()
