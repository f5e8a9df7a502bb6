"""The ocean example loses no result and no checkpoint, and ends when it cannot go on."""
import os
import re
import select
import shutil
import signal
import struct
from fcntl import F_SETPIPE_SZ, fcntl

from harness import SOURCE, CannotRun, JobTest, main, wait_until


def digest(data: bytes) -> int:
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value


class OceanFiles(JobTest):
    def sail(self, folder, steps, tile=16, *more, grid="2x2", restarts=1, strike=None, **options):
        once = '[ $GRIDCAST_RANK = 0 ] && mkdir struck 2>/dev/null && export $0; exec "$@"'
        wrapper = ["sh", "-c", once, f"GRIDCAST_STRIKE={strike}"] if strike else []
        return self.launch("--grid", grid, "--restarts", restarts, "--", *wrapper,
                           self.built("examples/ocean_model"), folder, steps, tile, *more, **options)

    def files(self, folder, pattern="*"):
        return {file.name: file.read_bytes() for file in (self.folder / folder).rglob(pattern) if file.is_file()}

    def write_tile_files(self, folder: str, steps: int, tile: int = 16) -> None:
        """What earlier versions left after so many steps on 2x2, but of a sea at rest."""
        (self.folder / folder).mkdir(parents=True, exist_ok=True)
        cells = bytes(24 * tile * tile)
        for rank in range(4):
            for step in steps - 25, steps:
                shape = (2 * tile, 2 * tile, tile)
                check = digest(cells) ^ step ^ digest(struct.pack("4i", *shape, rank))
                (self.folder / folder / f"tile-{rank}.{step // 25 % 2}").write_bytes(struct.pack("4iQ", *shape, step, check) + cells)

    def test_a_kill_between_the_last_checkpoint_and_the_last_picture_loses_no_result(self):
        calm = self.assertEnds(self.sail("calm", 50))
        # A step has two commits, and so has the save before each but the first, and the last. Six others precede those.
        rough = self.assertEnds(self.sail("rough", 50, strike=f"kill:prepared:{6 + 50 * 2 + 50 * 2 + 1}",
                                          variables={"GRIDCAST_CHECKPOINTS": "memory", "GRIDCAST_SAVE_EVERY": "1"}))
        if "starting from step 50" not in rough:
            raise CannotRun(f"the kill did not strike there:\n{rough}")
        self.assertIn(re.search(r"step 50: variance.*", calm)[0], rough)
        self.assertEqual(self.files("rough")["sea.png"], self.files("calm")["sea.png"])

    def test_a_kill_while_the_last_picture_is_written_loses_no_result_of_a_job_with_a_disk(self) -> None:
        calm = self.assertEnds(self.sail("calm", 50, 64))
        draft = self.folder / "rough/sea.png.new"
        draft.parent.mkdir()
        os.mkfifo(draft)
        with open(draft, "r+b", buffering=0) as pipe:  # It is too small, and so holds rank 0 there.
            if fcntl(pipe, F_SETPIPE_SZ, 4096) >= len(self.files("calm")["sea.png"]):
                self.skipTest("this kernel's smallest pipe holds the whole picture")
            job = self.launch("--grid", "2x2", "--restarts", 1, "--", "sh", "-c", 'echo $$ > pid-$GRIDCAST_RANK; exec "$@"',
                              "sh", self.built("examples/ocean_model"), "rough", 50, 64)
            wait_until(lambda: select.select([pipe], [], [], 0)[0], "the picture")
            draft.unlink()
            os.kill(int((self.folder / "pid-0").read_text()), signal.SIGKILL)
            rough = self.assertEnds(job)
        self.assertIn("starting from step 50", rough)
        self.assertIn(re.findall(r"step 50: variance.*", calm)[0], rough)
        self.assertEqual(self.files("rough")["sea.png"], self.files("calm")["sea.png"])

    def test_a_read_error_in_a_part_and_its_copy_stops_the_ocean_and_costs_no_step(self) -> None:
        self.assertEnds(self.sail("sea", 50))
        parts = {part: part.read_bytes() for part in self.folder.glob("sea/checkpoint-*/rank-2*")}
        for part in parts:
            part.unlink()
            part.symlink_to("/proc/self/mem")  # It opens, and its first byte gives EIO.
        others = self.files("sea", "rank-[013]*")
        self.assertRegex(self.assertEnds(self.sail("sea", 60), 2), "rank-2.*Input/output error")
        self.assertEqual(self.files("sea", "rank-[013]*"), others)
        for part, saved in parts.items():
            part.unlink()
            part.write_bytes(saved)
        self.assertIn("starting from step 50", self.assertEnds(self.sail("sea", 60)))

    def test_the_ocean_stops_while_a_part_and_its_copy_are_away_and_goes_on_once_they_are_back(self) -> None:
        self.assertEnds(self.sail("whole", 100))
        shutil.copytree(self.folder / "whole", self.folder / "sea")
        for file in self.folder.glob("sea/checkpoint-*/rank-3*"):
            file.unlink()
        self.check_that_it_stops("rank-3 is missing, and its copy is missing", "*")
        shutil.copytree(self.folder / "whole", self.folder / "sea", dirs_exist_ok=True)
        self.assertIn("starting from step 100", self.assertEnds(self.sail("sea", 110)))

    def test_another_oceans_checkpoint_is_left_as_it_is(self) -> None:
        self.assertEnds(self.sail("sea", 100))
        saved = self.files("sea", "rank-*")
        for reason, other in (("past the last", {"steps": 60}),
                              ("where the checkpoint has `cells`", {"steps": 100, "tile": 17}),
                              ("another basin", {"steps": 100, "tile": "20x50"}),  # With as many cells.
                              ("another grid", {"steps": 100, "grid": "1x4"})):
            self.assertIn(reason, self.assertEnds(self.sail("sea", **other), 2))
            self.assertEqual(self.files("sea", "rank-*"), saved)
        self.assertIn("starting from step 100", self.assertEnds(self.sail("sea", 110)))

    def test_a_job_that_is_killed_whole_goes_on_from_disk_with_the_same_bits(self) -> None:
        self.assertEnds(self.sail("rough", 50))
        job = self.sail("rough", 10**9)
        wait_until(lambda: not list(self.folder.glob("rough/checkpoint-1-*")), "a newer checkpoint")
        job.end()
        last = 200 + max(map(int, re.findall(r"step (\d+)", job.output())))
        rough, calm = (self.assertEnds(self.sail(folder, last)) for folder in ("rough", "calm"))
        self.assertGreater(int(re.findall(r"starting from step (\d+)", rough)[0]), 50)
        self.assertIn(re.findall(rf"step {last}: variance.*", calm)[0], rough)

    def test_checkpoints_that_cannot_be_used_are_not_overwritten(self):
        self.write_tile_files("sea", 100)
        saved = self.files("sea", "tile-*")
        for reason, other in (("past the last", {"steps": 60}),
                              ("another grid or tile", {"steps": 100, "tile": 17}),
                              ("another grid or tile", {"steps": 100, "grid": "2x3"})):
            self.assertIn(reason, self.assertEnds(self.sail("sea", **other), 2))
            self.assertEqual(self.files("sea", "tile-*"), saved)
        self.assertIn("starting from step 100", self.assertEnds(self.sail("sea", 110)))

    def test_a_read_error_is_not_taken_for_damage(self):
        self.write_tile_files("sea", 50)
        newest = self.folder / "sea/tile-2.0"
        newest.rename(self.folder / "aside")
        newest.symlink_to("/proc/self/mem")  # It opens, and its first byte gives EIO.
        self.assertIn("tile-2.0 cannot be read", self.assertEnds(self.sail("sea", 60), 2))
        (self.folder / "aside").replace(newest)
        self.assertIn("starting from step 50", self.assertEnds(self.sail("sea", 60)))

    def test_another_ranks_checkpoint_is_neither_loaded_nor_overwritten(self):
        self.write_tile_files("sea", 50)
        shutil.copy(self.folder / "sea/tile-1.0", self.folder / "sea/tile-2.0")
        saved = self.files("sea", "tile-*")
        self.assertIn("tile-2.0 holds step 50 of rank 1", self.assertEnds(self.sail("sea", 100), 2))
        self.assertEqual(self.files("sea", "tile-*"), saved)

    def test_a_checkpoint_that_is_copied_over_the_other_counts_once(self):
        self.write_tile_files("sea", 75)
        shutil.copy(self.folder / "sea/tile-2.1", self.folder / "sea/tile-2.0")
        self.assertIn("starting from step 75", self.assertEnds(self.sail("sea", 80)))

    def test_a_copied_checkpoint_does_not_make_up_for_another_ranks(self):
        self.write_tile_files("sea", 50)
        shutil.copy(self.folder / "sea/tile-2.0", self.folder / "sea/tile-2.1")
        (self.folder / "sea/tile-3.0").unlink()
        self.check_that_it_stops("step 50 was saved, but tile-3.0 is missing.")

    def check_that_it_stops(self, message: str, kept: str = "tile-*") -> None:
        saved = self.files("sea", kept)
        self.assertIn(message, self.assertEnds(self.sail("sea", 200), 2))
        self.assertEqual(self.files("sea", kept), saved)

    def test_the_ocean_stops_while_ranks_files_are_away_and_goes_on_once_they_are_back(self):
        self.write_tile_files("whole", 100)
        for ranks in "3", "0", "012":
            shutil.copytree(self.folder / "whole", self.folder / "sea", dirs_exist_ok=True)
            for file in self.folder.glob(f"sea/tile-[{ranks}].*"):
                file.unlink()
            self.check_that_it_stops("step 100 was saved, but " + ", ".join(f"tile-{rank}.0 is missing" for rank in ranks) + ".")
        shutil.copytree(self.folder / "whole", self.folder / "sea", dirs_exist_ok=True)
        self.assertIn("starting from step 100", self.assertEnds(self.sail("sea", 110)))

    def test_the_ocean_stops_if_one_rank_has_only_much_older_checkpoints(self):
        self.write_tile_files("old", 50)
        self.write_tile_files("sea", 150)
        for file in self.folder.glob("old/tile-1.*"):
            shutil.copy(file, self.folder / "sea")
        self.check_that_it_stops("step 150 was saved, but tile-1.0 holds step 50.")

    def test_the_ocean_stops_if_damage_leaves_no_whole_checkpoint(self):
        self.write_tile_files("sea", 100)
        for pattern in "sea/tile-2.*", "sea/tile-*":
            for file in self.folder.glob(pattern):
                file.write_bytes(file.read_bytes()[:-1])
            self.check_that_it_stops("tile-2.0 is damaged, tile-2.1 is damaged")

    def test_a_ranks_own_folder_that_is_away_costs_no_step(self):
        def sail(steps: int):
            return self.launch("--grid", "2x2", "--programs-differ", "--", "sh", "-c", f'exec "$0" disk-$GRIDCAST_RANK/sea {steps} 16',
                               self.built("examples/ocean_model"))

        self.assertEnds(sail(100))
        (self.folder / "disk-1").rename(self.folder / "away")
        self.assertIn("starting from step 100", self.assertEnds(sail(130)))
        shutil.rmtree(self.folder / "disk-1")
        (self.folder / "away").rename(self.folder / "disk-1")
        self.assertIn("starting from step 130", self.assertEnds(sail(130)))

    def test_checkpoints_that_come_back_during_a_fresh_run_are_not_overwritten(self):
        self.assertEnds(self.sail("disk", 50, 17))
        saved = {file: file.read_bytes() for file in self.folder.glob("disk/**/[acr]*") if file.is_file()}
        for link, target in ("sea", "empty"), ("mounted", "disk"):
            (self.folder / target).mkdir(exist_ok=True)
            (self.folder / link).symlink_to(target)
        job = self.sail("sea", 10**9, 16, 1)
        job.must_say("starting from step 0")
        (self.folder / "mounted").replace(self.folder / "sea")
        self.assertIn(job.exit_code(), (1, 2), job.output())
        self.assertEqual({file: file.read_bytes() for file in saved}, saved)
        self.assertIn("starting from step 50", self.assertEnds(self.sail("disk", 50, 17)))

    def test_checkpoints_that_come_back_during_a_claim_are_not_overwritten(self) -> None:
        self.assertEnds(self.sail("disk", 50, 17))
        saved = {file: file.read_bytes() for file in self.folder.glob("disk/**/[acr]*") if file.is_file()}
        (self.folder / "empty").mkdir()
        (self.folder / "sea").symlink_to("empty")
        (self.folder / "mounted").symlink_to("disk")
        job = self.sail("sea", 10**9, 16, 1)
        while not (self.folder / "empty/disk").exists():  # A claim has checked the folder, and named it.
            self.assertIsNone(job.exit_code(0))
        (self.folder / "mounted").replace(self.folder / "sea")
        self.assertIn(job.exit_code(), (1, 2), job.output())
        self.assertEqual({file: file.read_bytes() for file in saved}, saved)
        self.assertIn("starting from step 50", self.assertEnds(self.sail("disk", 50, 17)))

    def test_checkpoints_of_version_1_still_open(self):
        shutil.copytree(SOURCE / "tests/jobs/stored/ocean-1", self.folder / "sea")
        output = self.assertEnds(self.sail("sea", 50, 6))
        self.assertIn("starting from step 50", output)
        self.assertIn("bits f42980c5e9946ce4", output)  # As the run that saved them printed.
        self.assertEqual(self.files("sea", "tile-*"), self.files(SOURCE / "tests/jobs/stored/ocean-1"))
        for file in self.folder.glob("sea/tile-*"):  # The library's checkpoint has taken their place.
            file.unlink()
        self.assertIn("starting from step 50", self.assertEnds(self.sail("sea", 100, 6)))

    def test_checkpoints_of_version_2_still_open_and_keep_their_coast(self) -> None:
        stored = SOURCE / "tests/jobs/stored/ocean-2"
        for folder in "sea", "straight":
            shutil.copytree(stored, self.folder / folder, ignore=shutil.ignore_patterns("*.png"))
        self.assertIn("where the checkpoint has `cells`", self.assertEnds(self.sail("sea", 50, 7), 2))
        output = self.assertEnds(self.sail("sea", 50, 6))
        self.assertIn("starting from step 50", output)
        self.assertIn("bits 41bafee8525974c7", output)  # As the run that saved them printed, and drew.
        self.assertEqual(self.files("sea", "*.png"), self.files(stored, "*.png"))
        # It dies before it has saved anything of its own, and later goes on from such a save.
        output = self.assertEnds(self.sail("sea", 75, 6, strike="kill:prepared:18"))
        self.assertEqual(output.count("starting from step 50"), 2, output)
        resumed, straight = (self.assertEnds(self.sail(folder, 100, 6)) for folder in ("sea", "straight"))
        self.assertIn("starting from step 75", resumed)
        self.assertIn(re.findall(r"step 100: variance.*", straight)[0], resumed)

    def test_a_checkpoint_that_is_only_in_the_others_place_is_not_overwritten(self):
        self.write_tile_files("sea", 75)
        (self.folder / "sea/tile-2.1").replace(self.folder / "sea/tile-2.0")
        saved = self.files("sea", "tile-*")
        self.assertIn("tile-2.0 holds step 75, which belongs in", self.assertEnds(self.sail("sea", 100), 2))
        self.assertEqual(self.files("sea", "tile-*"), saved)

    def test_a_damaged_header_is_not_taken_for_another_oceans(self):
        self.write_tile_files("sea", 50)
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
        job = self.launch("--grid", "1x1", "--checkpoints", "memory", "--", "sh", "-c", 'trap "" XFSZ; ulimit -f 1; exec "$@"', "sh",
                          self.built("examples/ocean_model"), "sea", 10, 32)
        self.assertIn("sea.png", self.assertEnds(job, 1))
        self.assertEqual(self.files("sea")["sea.png"], picture)

    def test_a_full_disk_under_the_picture_spares_the_old_one_and_the_checkpoint(self) -> None:
        self.assertEnds(self.sail("sea", 25))
        picture = self.files("sea")["sea.png"]
        # A job that makes no step has no other to save. One that goes on may have stored any of its own.
        for steps, stored in (25, "25"), (30, "(2[5-9]|30)"):
            (self.folder / "sea/sea.png.new").symlink_to("/dev/full")
            self.assertIn("sea.png", self.assertEnds(self.sail("sea", steps, 16, 1), 1))
            self.assertEqual(self.files("sea")["sea.png"], picture)
            (self.folder / "sea/sea.png.new").unlink()
            self.assertRegex(self.assertEnds(self.sail("sea", steps)), rf"starting from step {stored}\n")

    def test_the_job_ends_when_a_rank_has_used_up_its_restarts(self):
        job = self.sail("sea", 60, 8, 1, restarts=0, strike="kill:prepared:25")
        self.assertIn("(restore) failed: the deadline passed: no spare is left for rank 0", self.assertEnds(job, 1))

    def test_a_wrong_argument_is_named(self) -> None:
        for message, arguments in (('STEPS is "1e3"', ["1e3"]), ('COLUMNS is ""', [5, "8x"]), ('TILE is "513"', [5, 513]),
                                   ('WAIT is "30s"', [5, 8, "30s"]), ("a basin of at least 2x2", [5, "1x9"])):
            self.assertIn(message, self.assertEnds(self.sail("sea", *arguments, restarts=0), 1))


if __name__ == "__main__":
    main()
