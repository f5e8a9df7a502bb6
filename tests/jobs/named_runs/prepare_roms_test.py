"""gridcast-prepare-roms keeps the user's start, end and output through any attempts, or refuses the set-up."""
import os
import re
import shutil
import subprocess
from collections.abc import Iterable

from harness import SOURCE, main
from prepared import PreparedTest

USUAL = dict(NTIMES=100, DT="3600.0d0", NRREC=0, LcycleRST="T", NRST=10, LDEFOUT="T", DSTART="0.0d0",
             TIME_REF="20200101.0d0", ININAME="ini.nc", RSTNAME="rst.nc", HISNAME="his.nc", AVGNAME="avg.nc")
SECONDS = "seconds since 2020-01-01 00:00:00"


class RomssInputAndFiles(PreparedTest):
    command = ("roms", "roms.in")

    def begin(self, *start: float, units: str = SECONDS, **changes: object) -> None:
        self.put("roms.in", "".join(f"{name:>12} == {value}  ! so\n" for name, value in {**USUAL, **changes}.items()))
        self.write("ini.nc", start or [0], units=units, each=1)

    def write(self, name: str, steps: Iterable[float], units: str = SECONDS, each: int = 3600, kind: str = "2",
              cells: int = 1) -> None:
        times = ", ".join(str(each * step) for step in steps)
        subprocess.run(["ncgen", "-k", kind, "-o", self.sea / name], check=True, text=True, input=f"""netcdf x {{
            dimensions: ocean_time = UNLIMITED; cell = {cells};
            variables: double ocean_time(ocean_time), zeta(ocean_time, cell); ocean_time:units = "{units}";
            data: ocean_time = {times}; zeta = 1; }}""")

    def steps_in(self, name: str) -> list[float]:
        dump = subprocess.check_output(["ncdump", "-v", "ocean_time", self.sea / name], text=True)
        return [float(it) / 3600 for it in re.findall(r"\d+", dump.partition("\ndata:")[2])]

    def start(self) -> tuple[str, ...]:
        settings = dict(re.findall(r"(?m)^ *(\w+) *==? *(\S+)", self.text("roms.in")))
        return tuple(settings[name] for name in ("ININAME", "NRREC", "NTIMES"))

    def test_the_initial_file_may_count_from_any_date(self) -> None:
        for time, units in ((0, "seconds since 2020-01-02"), (43830, "days since 1900-01-01 00:00:00"),
                            (-43200, "seconds since 2020-01-02T12:00:00Z"), (1, "modified Julian day")):
            self.start_afresh()
            self.begin(time, units=units)
            self.step()
            self.write("rst.nc", (70, 60))
            self.assertEqual((self.step(), self.start()), (60, ("rst_from_60.nc", "2", "64")), units)

    def test_the_last_of_a_repeated_keyword_counts(self) -> None:
        self.begin(ININAME="template.nc")
        self.put("roms.in", self.text("roms.in") + "ININAME\t==\tini.nc\r\n NTIMES = 120\r\n! NTIMES == 7\r\n")
        self.step()
        self.write("rst.nc", (30, 20))
        self.assertEqual((self.step(), self.start()), (20, ("rst_from_20.nc", "2", "100")))

    def test_a_new_run_is_refused_an_input_that_an_earlier_one_has_pointed_at_its_restart(self) -> None:
        self.begin()
        own = self.text("roms.in")
        self.step()
        self.write("rst.nc", (30, 20))
        self.step()
        self.variables["PREPARED_RUN"] = "another"
        self.assert_refuses(f"copy {(kept := 'prepared-for-00000000000000a1.files/roms.in')} over it")
        self.assertEqual(self.text(kept), own)

    def test_an_edit_may_move_the_end_but_not_the_start(self) -> None:
        self.begin()
        self.step()
        self.write("rst.nc", (30, 20))
        self.step()
        self.edit("roms.in", "NTIMES == 80", "NTIMES == 180")
        self.write("rst.nc", (30, 40))
        self.assertEqual((self.step(), self.start()), (30, ("rst_from_30.nc", "1", "170")))
        shutil.copy(self.sea / "prepared-for-00000000000000a1.files/roms.in", self.sea)
        self.assertEqual((self.step(), self.start()), (30, ("rst_from_30.nc", "1", "70")))
        self.edit("roms.in", "DT == 3600", "DT == 1800")
        self.assert_refuses("(DT 1800.0), but the run has come to step 30")
        self.edit("roms.in", "DT == 1800.0d0", "DT == 3600.0d0\nNHIS == 10")
        self.assert_refuses("(NHIS 10.0), but the run has come to step 30")

    def test_files_of_others_stay_whatever_their_names(self) -> None:
        self.begin(ININAME="rst_from_10.nc", NRREC=1)
        self.write("rst_from_10.nc", [10])
        self.write("rst_from_20.nc", [77])
        others = self.contents()
        del others["roms.in"]
        self.step()
        for steps in ((30, 20), (30, 40)):
            self.write("rst.nc", steps)
            self.assertEqual(self.step(), min(steps))
        self.assertLessEqual(others.items(), self.contents().items())
        self.assertEqual(len(list(self.sea.glob("rst_from_*"))), 3)

    def test_a_failure_of_ncdump_is_an_error_and_costs_no_step(self) -> None:
        self.begin()
        self.step()
        self.write("rst.nc", (30, 20))
        (broken := self.folder / "ncdump").write_text("#!/bin/sh\necho NetCDF: HDF error >&2; exit 1\n")
        broken.chmod(0o700)
        self.variables["PATH"] = f"{self.folder}:{os.environ['PATH']}"
        self.assert_refuses("HDF error")
        broken.unlink()
        self.assertEqual(self.step(), 20)

    def test_a_netcdf_4_record_is_whole_if_it_is_small_or_never_overwritten(self) -> None:
        for cycles, cells in (("T", 1), ("F", 100_000)):
            self.start_afresh()
            self.begin(LcycleRST=cycles)
            self.step()
            self.write("rst.nc", (10, 20), kind="nc4", cells=cells)
            self.assertEqual(self.step(), 10)

    def test_the_history_shows_which_record_of_a_large_netcdf_4_file_may_be_half_overwritten(self) -> None:
        for reached, whole in ((20, 10), (25, 20), (30, 20)):
            self.start_afresh()
            self.begin(NHIS=5)
            self.step()
            self.write("his.nc", range(0, reached + 1, 5), kind="nc4")
            self.write("rst.nc", (10, 20), kind="nc4", cells=100_000)
            self.assertEqual(self.step(), whole)
        self.start_afresh()
        self.begin()
        self.step()
        self.write("rst.nc", (30, 40), kind="nc4", cells=100_000)
        self.assert_refuses("Set LcycleRST to F")

    def test_a_set_up_that_a_restart_would_change_is_refused_with_the_setting(self) -> None:
        for start, changes, why in (
                (864000, dict(NHIS=5), "or set DSTART"), (-3600, {}, "before DSTART"),
                (0, dict(NHIS=5, NDEFHIS=25), "Make NRST a multiple of NDEFHIS"),
                (0, dict(NHIS=4), "Make NRST a multiple of NHIS"), (0, dict(NAVG=20), "Make NRST a multiple of NAVG"),
                (0, dict(NFLT=1, FPOSNAM="roms.in"), "Set NFLT to 0"),
                (0, dict(RSTNAME="ini.nc"), "Give ININAME a copy"),
                (0, dict(units="hours since 2020-01-01"), "plain `seconds` or `days`")):
            self.start_afresh()
            self.begin(start, **changes)
            self.assert_refuses(why)

    def test_an_earlier_legs_history_is_continued_only_if_it_begins_at_dstart(self) -> None:
        self.begin(72000, NHIS=10, LDEFOUT="F", NRREC=1)
        self.write("his.nc", (20,))
        self.assert_refuses("HISNAME begins after DSTART")
        self.write("his.nc", (0, 10, 20))
        self.assertEqual(self.step(), 20)

    def test_with_several_history_files_it_goes_on_from_the_start_of_one(self) -> None:
        self.begin(864000, NHIS=10, NDEFHIS=30, LcycleRST="F")
        self.step()
        self.write("his_0009.nc", (240, 250, 260, 270))
        self.write("his_0010.nc", (280, 290))
        self.write("rst.nc", range(250, 291, 10))
        self.assertEqual((self.step(), self.start()), (270, ("rst_from_270.nc", "3", "70")))
        self.assertEqual([it.name for it in self.sea.glob("his*")], ["his_0009.nc"])

    def test_an_earlier_runs_numbered_files_never_pass_for_this_runs(self) -> None:
        for is_analytical in True, False:
            self.start_afresh()
            self.begin(NHIS=10, NDEFHIS=10, NTIMES=40)
            if is_analytical:
                (self.sea / "ini.nc").unlink()
            self.write("his_0004.nc", (40,))
            self.write("his_0005.nc", (50,))
            self.assert_refuses("his_0004.nc, which this run has not written")
            (self.sea / "his_0004.nc").unlink()
            self.assertEqual([self.step(), self.step()], [0, 0])
            self.assertTrue((self.sea / "his_0005.nc").exists())

    def test_means_that_will_be_appended_again_are_taken_away(self) -> None:
        for kind in ("2", "nc4"):
            self.start_afresh()
            self.begin(NAVG=5)
            self.step()
            self.write("avg.nc", (2.5, 7.5, 12.5, 17.5), kind=kind)
            self.write("rst.nc", (10, 20))
            self.assertEqual((self.step(), self.steps_in("avg.nc")), (10, [2.5, 7.5]))

    def test_a_restart_is_passed_over_if_a_power_cut_has_lost_history_before_it(self) -> None:
        self.begin(NHIS=5, LcycleRST="F")
        self.step()
        self.write("his.nc", (0, 5, 10, 15))
        self.write("rst.nc", (10, 20, 30))
        changes = self.changes()
        self.assertEqual(self.start(), ("rst_from_10.nc", "1", "90"))
        self.assertIn("fsync his.nc", changes[:changes.index("replace roms.in")])

    def test_a_kill_at_any_change_loses_nothing(self) -> None:
        self.begin(NAVG=5)
        self.step()
        self.write("avg.nc", (2.5, 7.5, 12.5, 17.5))
        self.write("rst.nc", (10, 20))
        results = [(self.step(), self.contents()) for _ in self.each_kill()]
        self.assertEqual(results, [(10, self.contents())] * len(results))

    def test_a_model_that_has_stopped_short_has_not_ended(self) -> None:
        self.begin(NTIMES=35)
        self.step()
        self.assert_refuses("stopped short of step 35", "--check-end")
        for steps in ((10, 20), (30, 20, 32)):
            self.write("rst.nc", steps)
            self.assert_refuses(f"rst.nc ends at step {max(steps)}", "--check-end")
        self.write("rst.nc", (30, 20))
        self.assert_has_ended()

    def test_a_run_of_the_first_format_goes_on(self) -> None:
        self.start_afresh(SOURCE / "tests/jobs/stored/601d2a44/prepared-roms")
        self.assertEqual((self.step(), self.step(), self.start()), (40, 40, ("rst_from_40.nc", "2", "60")))


if __name__ == "__main__":
    main()
