"""gridcast-prepare-mitgcm keeps the user's start, end and output through any attempts, or refuses the set-up."""
import ast
import os
import re
import shutil
import struct

from harness import SOURCE, known_issue, main, symptom
from prepared import PreparedTest

TILES = (".001.001", ".002.001")
MEAN = {"data.pkg": " &PACKAGES\n useDiagnostics=.TRUE.,\n &\n",
        "data.diagnostics": " &DIAGNOSTICS_LIST\n fields(1:2,1)='THETA ','SALT ',\n frequency(1)=-70., 300.,\n &\n"}


class MitgcmsInputAndFiles(PreparedTest):
    command = ("mitgcm",)

    def data(self, settings: str = "nTimeSteps=100 pChkptFreq=100.", **others: str) -> None:
        """A step has 10 s."""
        lines = "".join(f" {it},\n" for it in settings.split())
        for name, text in {"data": f" &PARM01\n &\n &PARM03\n deltaT=10.,\n{lines} &\n", **others}.items():
            self.put(name, text)

    def write(self, step: int, suffix: str = "", kinds: tuple[str, ...] = ("pickup",), has_meta: bool = True,
              tiles: tuple[str, ...] = TILES, content: str = "") -> None:
        for stem in (f"{kind}.{suffix or f'{step:010}'}{tile}" for tile in tiles for kind in kinds):
            size = 4 if tiles[0] else 8
            self.put(f"{stem}.data", f"{content or step:<{8 * size}}")
            if has_meta:
                self.put(f"{stem}.meta", f" dimList = [ 8, 1, {size}, 1, 1, 1 ];\n dataprec = [ 'float64' ];\n"
                                         f" nrecords = [ 1 ];\n timeStepNumber = [ {step} ];\n")

    def settings(self) -> dict[str, str]:
        group = re.search(r"(?s)[&$]PARM03(.*?)[&$/]", re.sub(r"(?m)^#.*", "", self.text("data")))
        assert group
        return dict(re.findall(r"(\w+)=([^\s,]+)", group[1]))

    def test_a_first_attempt_starts_from_the_pickups_that_the_user_has_named(self) -> None:
        for suffix in ("0000000010", "member01", "member02"):
            self.write(10, suffix)
        self.data("nIter0=10 pickupSuff='member02' nTimeSteps=30 pChkptFreq=100.")
        before = self.contents()
        self.assertEqual((self.step(), self.step(), self.contents()), (10, 10, before))
        self.write(20)
        self.assertEqual(self.step(), 20)
        self.assertEqual(self.settings(), {"nIter0": "20", "nEndIter": "40", "deltaT": "10.", "pChkptFreq": "100."})

    def test_a_named_start_may_be_of_any_step(self) -> None:
        self.write(50, "0000000001")
        self.data("nIter0=1 nTimeSteps=100 pChkptFreq=100.")
        self.assertEqual((self.step(), self.step()), (1, 1))

    def test_a_start_that_the_model_has_half_overwritten_is_put_back(self) -> None:
        self.write(30, "ckptA", content="spun up")
        self.write(20, "ckptB", content="spinning up")
        self.data("nIter0=0 pickupSuff='ckptA' nTimeSteps=100 chkptFreq=100.")
        before = self.contents()
        self.assertEqual(self.step(), 0)
        for has_meta in (False, True):
            self.write(10, "ckptA", tiles=TILES[:1], has_meta=has_meta)
            self.assertEqual((self.step(), self.contents()), (0, before))
        self.write(10, "ckptA")
        self.write(20, "ckptB")  # Its .meta files are as they were, so nothing shows whose it is.
        self.write(30, "ckptA", has_meta=False, tiles=TILES[:1])
        self.assertEqual(self.step(), 0)
        self.assertIn("spun up", self.text("pickup.ckptA.001.001.data"))

    def test_data_is_read_as_fortran_reads_it(self) -> None:
        usual = " deltaT=10.,\n nTimeSteps=100,\n"
        for text in (f" &PARM03\n{usual}# для коротких nTimeSteps=50,\n &\n",
                     f" &PARM03\n{usual} &\n # the trial had nTimeSteps=60\n &PARM04\n &\n",
                     f" &PARM01\n the_run_name='&PARM03 deltaT=5 /',\n &\n &PARM03\n{usual} &\n",
                     " &PARM03 deltaT=10., nTimeSteps=100, /\n",
                     " $PARM03 nTimeSteps=7 deltaT=1.D1 ! nTimeSteps=8\n NTIMESTEPS = 1*100 $END\n",
                     f" &PARM03\n{usual} &\n &PARM03\n nTimeSteps=5,\n &\n",
                     f" &PARM03\n{usual} &\n".replace("\n", "\r\n")):
            with self.subTest(text):
                self.start_afresh()
                self.put("data", text)
                self.step()
                self.write(30)
                self.assertEqual(self.step(), 30)
                new = self.text("data")
                self.assertRegex(new, r"(?m)^ [&$]PARM03\r?\n nIter0=30,\r?\n nEndIter=100,\r?$")
                for line in text.split("\n"):
                    if re.match(r" ?#| the_run_name", line):
                        self.assertIn(f"\n{line}\n", new)

    def test_an_end_on_half_a_step_is_rounded_up(self) -> None:
        self.data("endTime=305. pChkptFreq=10.")
        self.step()
        for step, end in ((20, {"endTime": "305."}), (31, {"nEndIter": "31"})):
            self.write(step)
            self.assertEqual(self.step(), step)
            self.assertEqual(self.settings(), {"nIter0": str(step), **end, "deltaT": "10.", "pChkptFreq": "10."})

    def test_what_the_model_could_not_read_is_refused_with_its_line(self) -> None:
        for settings, why in (("nTimeSteps=100 #trial", "line 6"), ("nTimeSteps=1,5", "one value"),
                              ("nTimeSteps=many", "no number"), ("nTimeSteps=5 endTime=70.", "step 7 by endTime")):
            self.data(settings)
            self.assert_refuses(why)

    def test_an_edit_may_move_the_end_but_not_the_start(self) -> None:
        self.data("endTime=1000. pChkptFreq=100.")
        self.step()
        self.write(30)
        self.step()
        self.edit("data", "endTime=1000.", "endTime=2000.")
        self.write(150)
        self.assertEqual((self.step(), self.settings()["endTime"]), (30, "2000."))
        self.write(150)
        self.assertEqual(self.step(), 150)
        self.assertNotIn("nEndIter", self.settings())
        self.edit("data", "nIter0=150", "nIter0=30")
        self.assert_refuses("another start")

    def test_a_new_run_is_refused_an_input_that_an_earlier_one_has_pointed_at_its_pickups(self) -> None:
        self.data()
        own = self.text("data")
        self.step()
        self.write(30)
        self.step()
        self.variables["PREPARED_RUN"] = "another"
        self.assert_refuses(f"copy {(kept := 'prepared-for-00000000000000a1.files/data')} over it")
        self.assertEqual(self.text(kept), own)

    def test_a_mean_is_never_cut_in_two(self) -> None:
        self.data("nTimeSteps=100 pChkptFreq=200.", **MEAN)
        self.step()
        for step in (20, 40, 60, 80):
            self.write(step)
        self.assertEqual(self.step(), 60)
        self.edit("data.diagnostics", "300.", "800.")
        self.assert_refuses("step 60, where a restart would now cut a period of frequency(2)")

    def test_the_end_may_be_raised_within_the_last_period_of_a_mean(self) -> None:
        self.data("nTimeSteps=55 pChkptFreq=100.", **MEAN)
        self.step()
        for step in (30, 40):
            self.write(step)
        self.edit("data", "nTimeSteps=55", "nTimeSteps=70")
        self.assertEqual((self.step(), self.settings()["nEndIter"]), (30, "70"))

    def test_a_snapshot_that_the_restarts_first_step_writes_is_kept(self) -> None:
        self.data(**{**MEAN, "data.diagnostics": " &DIAGNOSTICS_LIST fileName(1)='snap ', frequency(1)=-100. /"})
        self.step()
        self.write(0, kinds=("snap",))
        self.write(10)
        self.write(10, kinds=("snap",), tiles=TILES[:1], content="half written")
        self.step()
        self.write(10, kinds=("snap",))
        self.write(100)
        self.assert_has_ended()
        self.assertEqual([it.read_text().strip() for it in self.sea.glob("snap.*10.*.data")], ["10", "10"])

    def test_an_edit_of_the_kept_copy_is_not_passed_over(self) -> None:
        self.data()
        self.step()
        self.write(10)
        self.step()
        self.edit(kept := "prepared-for-00000000000000a1.files/data", "nTimeSteps=100", "nTimeSteps=200")
        self.assert_refuses("Copy it over data")
        self.put("data", self.text(kept))
        self.assertEqual((self.step(), self.step(), self.settings()["nEndIter"]), (10, 10, "200"))

    def test_monthly_means_fit_monthly_pickups_by_the_calendar(self) -> None:
        months = {"data.pkg": " &PACKAGES\n useDiagnostics=T, useCAL=T,\n &\n",
                  "data.diagnostics": " &DIAGNOSTICS_LIST\n frequency(1)=2635200.,\n &\n",
                  "data.cal": " &CAL_NML\n TheCalendar='gregorian', startDate_1=20200115, calendarDumps=T,\n &\n"}
        self.data("deltaTClock=86400. nTimeSteps=100 pChkptFreq=2592000.", **months)
        self.step()
        for day in (17, 46, 47):
            self.write(day)
        self.assertEqual(self.step(), 46)

    def test_a_set_up_that_a_restart_would_change_is_refused_with_the_setting(self) -> None:
        for settings, others, why in (
                ("nTimeSteps=100 chkptFreq=200.", MEAN, "frequency(2) in data.diagnostics in two. Make chkptFreq"),
                ("nTimeSteps=70 pChkptFreq=70.01", {"data.pkg": " &PACKAGES useRunClock=T /"}, "useRunClock"),
                ("nTimeSteps=100 pChkptFreq=100. taveFreq=730.", {}, "taveFreq"),
                ("nTimeSteps=9", {"data.pkg": " &PACKAGES useMNC=T /", "data.mnc": " &MNC_01 /"}, "mnc_use_outdir"),
                ("nTimeSteps=9", {"data.pkg": " &PACKAGES useEXF=T /",
                                  "data.exf": " &EXF_NML_03 atemp_exfremo_slope=1e-9 /"}, "atemp_exfremo_slope")):
            self.start_afresh()
            self.data(settings, **others)
            self.assert_refuses(why)

    def test_open_boundaries_have_no_meta_and_an_earlier_set_shows_what_they_lack(self) -> None:
        self.data()
        self.step()
        for step in (10, 20, 30):
            self.write(step, kinds=("pickup_orlanskiE",), has_meta=False)
            self.write(step)
        os.truncate(self.sea / "pickup_orlanskiE.0000000030.002.001.data", 8)
        self.assertEqual(self.step(), 20)

    def test_an_offline_run_has_no_main_pickup(self) -> None:
        self.data(**{"data.pkg": " &PACKAGES\n useOffLine=.TRUE., usePTRACERS=.TRUE.,\n &\n"})
        self.step()
        self.write(10, kinds=("pickup_ptracers",))
        self.write(20, kinds=("pickup_ptracers",), tiles=TILES[:1])
        self.assertEqual(self.step(), 10)

    def test_floats_have_tiles_beside_one_main_pickup_and_lose_their_later_records(self) -> None:
        def track(*times: int) -> bytes:
            numbers = [len(times), times[0], times[-1], 50, len(times), 9, 7]
            return struct.pack(f">{7 + 7 * len(times)}f", *numbers, *(it for t in times for it in (1, t, *[0] * 5)))

        self.data(**{"data.pkg": " &PACKAGES useFLT=T /", "data.flt": " &FLT_NML flt_int_traj=50. /"})
        self.step()
        self.write(10, kinds=("pickup_flt",))
        self.write(10, tiles=("",))
        (path := self.sea / "float_trajectories.001.001.data").write_bytes(track(50, 100, 150))
        self.assertEqual((self.step(), path.read_bytes()), (10, track(50, 100)))

    def test_a_copy_of_the_folder_without_its_times_goes_on(self) -> None:
        self.data("nTimeSteps=100 chkptFreq=100.")
        self.step()
        self.write(10, "ckptA")
        self.start_afresh(shutil.copytree(self.sea, self.folder / "old"), shutil.copy)
        os.utime(self.sea / "pickup.ckptA.001.001.meta", (0, 0))
        self.assertEqual(self.step(), 10)

    @known_issue(
        "wrong result",
        trigger="Under `--mpi`, a lost machine's last writes reach the disk out of order, in a restart file that the "
                "model overwrites in place.",
        effect="The next attempt may start from a file that mixes two steps.",
        way_round="Use `pChkptFreq` or `LcycleRST == F`, which overwrite nothing.")
    def test_a_rolling_set_that_has_lost_a_page_is_passed_over(self) -> None:
        self.data("nTimeSteps=100 chkptFreq=100.")
        self.step()
        self.write(20, "ckptB")
        self.write(30, "ckptA", content=f"{30:<16}10")
        step = self.step()
        with symptom("30 != 20"):
            self.assertEqual(step, 20)

    def test_a_file_that_cannot_be_read_is_an_error_and_costs_no_step(self) -> None:
        self.data()
        self.step()
        self.write(10)
        (meta := self.sea / "pickup.0000000010.002.001.meta").rename(self.folder / "meta")
        meta.mkdir()
        self.assert_refuses("Is a directory")
        meta.rmdir()
        (self.folder / "meta").rename(meta)
        self.assertEqual(self.step(), 10)

    def test_files_of_others_stay_and_logs_and_earlier_output_are_kept(self) -> None:
        self.write(0, "ckptB")
        self.write(500, tiles=TILES[:1])
        self.data()
        self.step()
        self.write(40, kinds=("forcing",))
        others = self.contents()
        del others["data"]
        self.write(0, kinds=("T", "Eta"))
        for step in (10, 20):
            self.put("STDOUT.0000", f"up to {step}")
            self.write(step, kinds=("pickup", "T"))
            self.assertEqual(self.step(), step)
            self.write(step, kinds=("T", "Eta"), content="as it starts")
        self.write(100)
        self.assert_has_ended()
        self.assertEqual(sorted(it.read_text() for it in self.sea.rglob("STDOUT.0000")), ["up to 10", "up to 20"])
        self.assertEqual([it.read_text().strip() for it in sorted(self.sea.glob("[TE]*.001.001.data"))],
                         ["0", "0", "10", "20"])
        self.assertLessEqual(others.items(), self.contents().items())

    def test_the_chosen_pickups_are_synced_before_data_names_them(self) -> None:
        self.data()
        self.step()
        self.write(10)
        changes = self.changes()
        for path in self.sea.glob("pickup*"):
            self.assertIn(f"fsync {path.name}", changes[:changes.index("replace data")])

    def test_a_kill_at_any_change_loses_nothing(self) -> None:
        self.write(0, "ckptA", tiles=("",))
        self.data("pickupSuff='ckptA' nTimeSteps=100 chkptFreq=100.")
        self.step()
        self.write(10, "ckptA", tiles=("",), kinds=("pickup_cd", "pickup"))
        self.write(10, kinds=("T",), tiles=("",))
        self.write(20, "ckptB", tiles=("",), kinds=("pickup_cd",))
        results = [(self.step(), self.contents()) for _ in self.each_kill()]
        self.assertEqual(results, [(10, self.contents())] * len(results))

    def test_a_model_that_has_stopped_short_has_not_ended(self) -> None:
        self.data("nTimeSteps=35 pChkptFreq=100.")
        self.step()
        self.write(20)
        self.assert_refuses("no pickups of step 30", "--check-end")
        self.write(30)
        self.assert_has_ended()
        self.put("STDOUT.0000", "// execution environment starting up...\n")
        self.assert_refuses("has not ended normally", "--check-end")
        self.put("STDOUT.0000", "// execution environment starting up...\nPROGRAM MAIN: Execution ended Normally\n")
        self.assert_has_ended()

    def test_a_run_of_the_first_format_goes_on(self) -> None:
        self.start_afresh(SOURCE / "tests/jobs/stored/601d2a44/prepared-mitgcm", shutil.copy)
        for meta in self.sea.glob("*.meta"):
            meta.touch()
        self.assertEqual((self.step(), self.step()), (30, 30))
        self.assertEqual(self.settings(), {"nIter0": "30", "nEndIter": "100", "deltaT": "1200.", "chkptFreq": "12000."})
        self.assertIn("step 30", self.text("pickup.0000000030.002.001.data"))

    def test_both_commands_need_no_python_after_3_8(self) -> None:
        """An annotation such as `int | None` is evaluated unless that import postpones it."""
        for path in [*SOURCE.glob("tools/gridcast-prepare-*"), *SOURCE.glob("tools/gridcast_prepare/*.py")]:
            tree = ast.parse(path.read_text(), feature_version=(3, 8))
            if any(isinstance(it, ast.FunctionDef) for it in ast.walk(tree)):
                self.assertIn("from __future__ import annotations", path.read_text(), path.name)


if __name__ == "__main__":
    main()
