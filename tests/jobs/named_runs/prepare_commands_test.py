"""The commands that choose MITgcm's and ROMS's restart files, on files that these tests make."""
import os
import re
import subprocess
import sys
from collections.abc import Callable

from harness import GRIDCAST, SOURCE, JobTest, main, unsanitized

DATA = """# nIter0=77,
 &PARM01
 &
 &PARM03
 {start}
 deltaT=1.2D3, nTimeSteps=100,
 &
"""
TILES = (".001.001", ".002.001")
ROMS_IN = """      NTIMES == 100   ! steps
  NTIMES_ANA == 7
          DT == 300.0d0
      DSTART =  1.0d0
       NRREC == 0
   LcycleRST == {cycles}
     LDEFOUT == T
     ININAME == ini.nc
     RSTNAME == rst.nc
"""


class PrepareTest(JobTest):
    def run_command(self, name: str, *words: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([SOURCE / f"tools/gridcast-prepare-{name}", *words], cwd=self.folder, text=True,
                              capture_output=True)

    def step_by(self, name: str, *words: str) -> int:
        """A second run, as after a kill before the model's next write, must change nothing."""
        first, second = self.run_command(name, *words), self.run_command(name, *words)
        self.assertEqual((first.returncode, second.returncode, first.stdout), (0, 0, second.stdout), first.stderr)
        return int(first.stdout)

    def attempts_by(self, command: str, run: str) -> str:
        """Of a new named run, whose program always fails."""
        words = ("--job-name", run, "--checkpoint-folder", run, "--mpi", "mpich", "--attempts", 1, "--grid", "1x1",
                 "--prepare", f"{SOURCE}/tools/gridcast-prepare-{command}", "--", "false")
        if not (self.folder / run).exists():
            self.assertEnds(self.spawn(GRIDCAST, "create", *words))
        return str(self.assertEnds(self.spawn(GRIDCAST, "resume", *words), 1))

    def check_that_only_its_own_run_goes_on(self, command: str, write_step_20: Callable[[], None]) -> None:
        self.assertIn("begins from step 0", self.attempts_by(command, "old"))
        write_step_20()
        for _ in range(2):
            output = self.attempts_by(command, "new")
            self.assertNotIn("begins from step", output)
            self.assertIn("which this run has not written", output)
        self.assertIn("begins from step 20", self.attempts_by(command, "old"))

    def settings(self, file: str) -> dict[str, str]:
        text = re.sub(r"#.*", "", (self.folder / file).read_text())
        pairs = re.findall(r"(\w+) *==? *([^\s,]+)", text)
        self.assertEqual(len(pairs), len(dict(pairs)), text)
        return dict(pairs)


class PreparingMitgcm(PrepareTest):
    def setUp(self) -> None:
        super().setUp()
        (self.folder / "data").write_text(DATA.format(start="startTime=0.,"))

    def write(self, suffix: str, step: int, tiles: tuple[str, ...] = TILES) -> None:
        for tile in tiles:
            for package in ("pickup_cd", "pickup"):
                (self.folder / f"{package}.{suffix}{tile}.data").write_bytes(bytes([step]) * (192 if tile else 384))
                (self.folder / f"{package}.{suffix}{tile}.meta").write_text(
                    f" nDims = [ 2 ];\n dimList = [\n 8, 1, {4 if tile else 8},\n 2, 1, 2\n ];\n"
                    f" dataprec = [ 'float64' ];\n nrecords = [ 3 ];\n timeStepNumber = [ {step} ];\n"
                    " nFlds = [ 1 ];\n fldList = {\n 'Uvel'\n };\n")

    def test_leaves_a_first_attempt_alone(self) -> None:
        before = (self.folder / "data").read_text()
        self.assertEqual(self.step_by("mitgcm"), 0)
        self.assertEqual((self.folder / "data").read_text(), before)

    @unsanitized  # That build has no provider.
    def test_takes_no_pickups_of_an_earlier_run(self) -> None:
        self.check_that_only_its_own_run_goes_on("mitgcm", lambda: self.write("0000000020", 20))

    def test_keeps_the_last_step_through_several_attempts(self) -> None:
        (self.folder / "data").write_text(DATA.format(start="NITER0 = 5, startTime=7000.,"))
        for step, tiles in ((10, TILES), (20, ("",)), (105, TILES)):
            self.write(f"{step:010}", step, tiles)
            self.assertEqual(self.step_by("mitgcm"), step)
            self.assertEqual(self.settings("data"),
                             {"nIter0": str(step), "nEndIter": "105", "baseTime": "1000.0", "deltaT": "1.2D3"})

    def test_passes_over_a_set_with_any_file_missing_or_cut_short_and_sets_it_aside(self) -> None:
        self.write("0000000010", 10)
        self.write("0000000020", 20)
        for file, whole in [(file, file.stat().st_size) for file in self.folder.glob("pickup*20.002*")]:
            for size in (None, 0, whole - 4):
                self.write("0000000020", 20)
                file.unlink() if size is None else os.truncate(file, size)
                self.assertEqual(self.step_by("mitgcm"), 10, (file, size))
                self.assertEqual(list(self.folder.glob("pickup*20*")), [])

    def test_needs_every_tile_that_is_not_blank(self) -> None:
        self.write("0000000020", 20, TILES[:1])
        self.assertEqual(self.step_by("mitgcm"), 0)
        (self.folder / "data.exch2").write_text(" &W2_EXCH2_PARM01\n blankList = 2,\n W2_mapIO = 1,\n &\n")
        self.write("0000000020", 20, TILES[:1])
        self.assertEqual(self.step_by("mitgcm"), 20)

    def test_passes_over_a_rolling_set_that_was_being_overwritten(self) -> None:
        self.write("ckptA", 10)
        self.write("ckptB", 20)
        self.write("ckptA", 30, TILES[:1])
        self.assertEqual(self.step_by("mitgcm"), 20)
        self.assertEqual((self.folder / "pickup_cd.0000000020.002.001.data").read_bytes()[0], 20)
        self.assertEqual(list(self.folder.glob("*ckpt*")), [])
        self.write("ckptA", 30)
        os.utime(self.folder / "pickup.ckptA.001.001.meta", (0, 0))
        self.assertEqual(self.step_by("mitgcm"), 20)

    def test_loses_no_package_wherever_it_is_killed_as_it_names_a_rolling_set(self) -> None:
        script = """if True:
            import os, pathlib, runpy, sys
            link, listed, left = os.link, pathlib.Path.iterdir, iter(range(int(sys.argv.pop())))
            os.link = lambda *files: os._exit(9) if next(left, None) is None else link(*files)
            pathlib.Path.iterdir = lambda folder: sorted(listed(folder))
            runpy.run_path(sys.argv.pop(), run_name="__main__")"""
        for links in range(8):
            step = 10 + links
            self.write("ckptA", step)
            killed = self.spawn(sys.executable, "-c", script, SOURCE / "tools/gridcast-prepare-mitgcm", links)
            self.assertEnds(killed, 9)
            self.assertEqual(self.step_by("mitgcm"), step)
            self.assertEqual(len(list(self.folder.glob(f"pickup*.{step:010}.*"))), 8)


class PreparingRoms(PrepareTest):
    def setUp(self) -> None:
        super().setUp()
        (self.folder / "roms.in").write_text(ROMS_IN.format(cycles="T"))

    def write(self, name: str, *steps: int, kind: str = "64-bit offset", options: str = "ANA_INITIAL") -> None:
        times = ", ".join(str(86400 + 300 * step) for step in steps)
        subprocess.run(["ncgen", "-k", kind, "-o", self.folder / name], check=True, text=True, input=f"""netcdf x {{
            dimensions: ocean_time = UNLIMITED;
            variables: double ocean_time(ocean_time); :CPP_options = "UPWELLING, {options}";
            data: ocean_time = {times}; }}""")

    def start(self) -> tuple[str, ...]:
        settings = self.settings("roms.in")
        return tuple(settings[name] for name in ("ININAME", "NRREC", "NTIMES", "LDEFOUT"))

    @unsanitized  # That build has no provider.
    def test_takes_no_record_of_an_earlier_run(self) -> None:
        self.check_that_only_its_own_run_goes_on("roms roms.in", lambda: self.write("rst.nc", 30, 20))

    def test_takes_only_a_record_that_another_has_followed(self) -> None:
        self.assertEqual(self.step_by("roms", "roms.in"), 0)
        self.write("rst.nc", 10)
        self.assertEqual(self.step_by("roms", "roms.in"), 0)
        self.assertEqual(self.start(), ("ini.nc", "0", "100", "T"))
        self.write("rst.nc", 30, 20)
        self.assertEqual(self.step_by("roms", "roms.in"), 20)
        self.assertEqual(self.start(), ("rst_from_20.nc", "2", "80", "F"))
        self.write("rst.nc", 30)
        self.assertEqual(self.step_by("roms", "roms.in"), 20)
        self.write("rst.nc", 50, 60)
        self.assertEqual(self.step_by("roms", "roms.in"), 50)
        self.assertEqual(self.start(), ("rst_from_50.nc", "1", "50", "F"))
        self.assertEqual([file.name for file in self.folder.glob("rst_*")], ["rst_from_50.nc"])

    def test_counts_steps_from_the_time_of_the_initial_file(self) -> None:
        self.write("ini.nc", 40)
        self.write("rst.nc", 50, 60, options="SOLVE3D")
        self.assertEqual(self.step_by("roms", "roms.in"), 50)
        self.assertEqual(self.start()[2], "90")

    def test_keeps_an_old_attempts_open_file_from_the_next(self) -> None:
        self.write("rst.nc", 10, 20)
        with open(self.folder / "rst.nc", "r+b") as old:
            self.assertEqual(self.step_by("roms", "roms.in"), 10)
            self.assertFalse((self.folder / "rst.nc").exists())
            old.write(bytes(100))
        self.assertEqual(self.step_by("roms", "roms.in"), 10)

    def test_passes_over_a_file_that_is_cut_short(self) -> None:
        self.write("rst.nc", 10, 20)
        os.truncate(self.folder / "rst.nc", 20)
        self.assertEqual(self.step_by("roms", "roms.in"), 0)

    def test_refuses_nested_grids(self) -> None:
        (self.folder / "roms.in").write_text(ROMS_IN.replace("rst.nc", "rst.nc \\\n nest.nc"))
        self.assertIn("nested grids", self.run_command("roms", "roms.in").stderr)


if __name__ == "__main__":
    main()
