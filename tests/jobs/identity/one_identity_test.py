"""A job is one build with one environment, whichever way a machine or a node comes in."""

import sys

from harness import PATIENCE, SOURCE, Process, known_issue, main, symptom, unsanitized, within
from shares_harness import SharesTest

OTHER = {"INPUT": "100"}
SCRIPT = (SOURCE / "tests/jobs/python/sums_its_shares.py").read_text()


class IdentityTest(SharesTest):
    def assert_refused(self, launcher: Process, why: str, code: int = 2) -> None:
        within(PATIENCE, lambda: self.sums(launcher) or launcher.popen.poll() is not None)
        self.assertEqual(self.sums(launcher), [])
        self.assertIn(why, self.assertEnds(launcher, code))

    def assert_waits(self, launcher: Process, why: str) -> None:
        within(PATIENCE, lambda: self.sums(launcher) or why in launcher.output())
        self.assertEqual(self.sums(launcher), [])
        self.assertIn(why, launcher.output())


class AMachineWithOtherVariables(IdentityTest):
    def test_founds_no_attempt_and_the_others_wait_for_a_better_one(self) -> None:
        self.assertEnds(self.on(0, "create"))
        others = [self.on(machine, "resume") for machine in (0, 1)]
        self.assert_refused(self.on(2, "resume", variables=OTHER), "--may-differ INPUT")
        self.assert_go_on(*others, self.on(2, "resume"), sums={3})

    def test_is_named_while_no_side_has_most_machines(self) -> None:
        self.assertEnds(self.on(0, "create"))
        for launcher in self.on(0, "resume"), self.on(1, "resume", variables=OTHER):
            self.assert_waits(launcher, "--may-differ INPUT")

    def test_joins_no_live_attempt(self) -> None:
        *others, lost = self.under_way("resume")
        lost.end()
        self.assert_refused(self.on(2, "resume", variables=OTHER), "--may-differ INPUT")
        self.assert_go_on(*others, self.on(2, "resume"), sums={3})

    def test_resumes_if_all_say_that_they_may_differ(self) -> None:
        self.flags = ("--may-differ", "INPUT")
        self.assertEnds(self.on(0, "create"))
        self.assert_go_on(self.on(0, "resume"), self.on(1, "resume"), self.on(2, "resume", variables=OTHER), sums={102})

    def test_does_not_rejoin(self) -> None:
        *others, lost = self.under_way("run")
        lost.end()
        self.assert_refused(self.on(2, "run", *self.rejoin(), variables=OTHER), "--may-differ INPUT")
        self.assert_go_on(*others, self.on(2, "run", *self.rejoin()), sums={3})

    def check_standby(self, verb: str) -> None:
        standby = self.on(3, verb, variables=OTHER)
        hosts = [self.on(machine, verb) for machine in range(3)]
        self.assertFalse(standby.says("this machine stands by"))
        self.assert_refused(standby, "--may-differ INPUT")
        self.assert_go_on(*hosts, sums={3})

    def test_does_not_stand_by(self) -> None:
        self.flags = self.standby()
        self.check_standby("run")

    def test_does_not_stand_by_for_a_named_run(self) -> None:
        self.flags = self.standby()
        self.assertEnds(self.on(0, "create"))
        self.check_standby("resume")


class AMachineWithAnotherBuild(IdentityTest):
    """It has a working folder of its own, so that one path leads to another file."""

    flags = ("--may-differ", "PWD")

    def odd(self, machine: int, verb: str, *flags: object) -> Process:
        self.build("odd/model", gain=7)
        self.replace(f"odd/key-{machine}", self.key.read_bytes())
        return self.on(machine, verb, *flags, cwd=self.folder / "odd")

    def test_founds_no_job(self) -> None:
        for launcher in self.on(0, "run"), self.on(1, "run"), self.odd(2, "run"):
            self.assert_refused(launcher, "different builds")

    def test_founds_one_if_all_say_that_programs_differ(self) -> None:
        self.flags += ("--programs-differ",)
        self.assert_go_on(self.on(0, "run"), self.on(1, "run"), self.odd(2, "run"), sums={9})

    def test_founds_no_attempt_until_its_upgrade_comes(self) -> None:
        self.assertEnds(self.on(0, "create"))
        launchers = self.on(0, "resume"), self.on(1, "resume"), self.odd(2, "resume")
        for launcher in launchers:
            self.assert_waits(launcher, "different builds")
        self.build("odd/model", gain=1)
        self.assert_go_on(*launchers, sums={3})

    def test_does_not_rejoin(self) -> None:
        self.under_way("run")[2].end()
        self.assert_refused(self.odd(2, "run", *self.rejoin()), "different builds")

    def test_does_not_stand_by(self) -> None:
        self.flags += self.standby()
        standby = self.odd(3, "run")
        self.under_way("run")
        self.assertFalse(standby.says("this machine stands by"))
        self.assert_refused(standby, "different builds")

    def test_is_refused_without_a_launcher_too(self) -> None:
        self.build("odd/model", gain=7)
        ranks = self.ranks(["./model"], "1x2", checkpoints="memory").start([0])
        ranks.command = ["odd/model"]
        ranks.start([1])
        self.assert_refused(ranks[1], "different builds", code=1)


class AfterARebuild(IdentityTest):
    def test_a_restarted_node_runs_the_jobs_build(self) -> None:
        launchers = self.under_way("resume")
        self.build("model", gain=7)
        self.assert_comes_back(1, launchers[1])
        (self.folder / "model").unlink()
        self.assert_go_on(*launchers, sums={3})
        self.assert_comes_back(2, launchers[2])
        self.assert_go_on(*launchers, sums={3})
        self.assertNotIn("attempt 2", launchers[0].output())

    def check_standby(self, verb: str) -> None:
        self.flags = self.standby()
        *hosts, standby = self.under_way(verb, machines=4)
        self.build("model", gain=7)
        hosts[2].end()
        self.assert_go_on(standby, sums={3})

    def test_a_standby_runs_the_jobs_build(self) -> None:
        self.check_standby("run")

    def test_a_standby_runs_the_attempts_build(self) -> None:
        self.check_standby("resume")

    def test_a_standby_runs_the_jobs_build_though_the_file_has_lost_it(self) -> None:
        """On NFS 3 any rebuild does that. Here the standby has a file of its own, which is written over."""
        self.flags = "--may-differ", "PWD", *self.standby()
        model = self.build("odd/model", gain=1)
        self.replace("odd/key-3", self.key.read_bytes())
        standby = self.on(3, "run", cwd=self.folder / "odd")
        hosts = self.under_way("run")
        standby.must_say("stands by")
        model.write_bytes(self.build("rebuilt", gain=7).read_bytes())
        hosts[2].end()
        self.assert_go_on(standby, sums={3})

    @known_issue(
        "lost job or node",
        trigger="A program on NFS 3 finds a library by `$ORIGIN`. It is rebuilt on another machine, and a node dies.",
        effect="That node cannot start again, since the launcher's copy of the old build has no folder.",
        way_round="Rename the old build first, or name the library's folder in `LD_LIBRARY_PATH`.",
    )
    @unsanitized
    def test_such_a_standby_finds_a_library_by_the_programs_folder(self) -> None:
        self.flags, self.words = ("--may-differ", "PWD", *self.standby()), ("./start",)
        self.build("odd/model", gain=1)
        self.replace("odd/key-3", self.key.read_bytes())
        for folder in ".", "odd":
            self.replace(f"{folder}/libgain_1.so", self.program("libgain_1.so").read_bytes())
        self.replace("start.c", '#include <unistd.h>\nint main() { execl("./model", "model", NULL); }')
        self.assertEnds(self.spawn("cc", "start.c", "-o", "start", "-Wl,--no-as-needed,-rpath,$ORIGIN", "-L.",
                                   "-lgain_1"))
        start = self.replace("odd/start", (self.folder / "start").read_bytes())
        standby = self.on(3, "run", cwd=self.folder / "odd")
        hosts = self.under_way("run")
        standby.must_say("stands by")
        start.write_bytes(b"")
        hosts[2].end()
        within(PATIENCE, lambda: self.sums(standby) or "libgain_1.so" in standby.output())
        with symptom("cannot open shared object"):
            self.assertTrue(self.sums(standby), standby.output())

    def test_a_reboot_brings_an_attempt_with_the_new_build_on_all_machines(self) -> None:
        *others, lost = self.under_way("resume")
        self.build("model", gain=7)
        lost.end()
        self.assert_go_on(*others, self.on(2, "resume"), sums={3, 21})

    def check_restart_is_refused(self, launchers: list[Process]) -> None:
        self.assert_comes_back(1, launchers[1])
        self.assert_go_on(*launchers, sums={3, 21})
        self.assertIn("different builds", launchers[1].output())

    def test_a_program_in_a_wrapper_gets_into_the_next_attempt_only(self) -> None:
        self.words = ("sh", "-c", "exec ./model")
        launchers = self.under_way("resume")
        self.build("model", gain=7)
        self.check_restart_is_refused(launchers)

    @unsanitized
    def test_an_edited_python_script_gets_into_the_next_attempt_only(self) -> None:
        self.words = (sys.executable, "-W", "error", self.replace("model.py", SCRIPT))
        launchers = self.under_way("resume")
        self.replace("model.py", SCRIPT.replace("GAIN = 1", "GAIN = 7"))
        self.check_restart_is_refused(launchers)

    def with_an_edited_module(self, main_script: str) -> list[Process]:
        self.replace("physics.py", "GAIN = 1\n")
        self.words = (sys.executable, self.replace("model.py", main_script))
        launchers = self.under_way("resume")
        self.replace("physics.py", "GAIN = 7\n")
        return launchers

    @unsanitized
    def test_an_edited_python_module_gets_into_the_next_attempt_only(self) -> None:
        self.replace("plots.py", "")
        imports = 'from physics import GAIN\nif os.environ["GRIDCAST_RANK"] == "0": import plots'
        self.check_restart_is_refused(self.with_an_edited_module(SCRIPT.replace("GAIN = 1", imports)))

    @unsanitized
    def test_a_module_that_is_imported_late_gets_into_the_next_attempt_only(self) -> None:
        launchers = self.with_an_edited_module(SCRIPT.replace("= GAIN", '= __import__("physics").GAIN'))
        self.kill(1, launchers[1])
        self.must_go_on(*launchers)
        self.assertEqual(set(self.sums(launchers[0])), {3, 21})

    @unsanitized
    def test_a_rebuilt_library_that_is_preloaded_gets_into_the_next_attempt_only(self) -> None:
        self.replace("plugin.so", self.program("libgain_7.so").read_bytes())
        self.words = ("env", "LD_PRELOAD=./plugin.so", "./model")
        launchers = self.under_way("resume")
        self.replace("plugin.so", self.program("libsums_without_rtti.so").read_bytes())
        self.check_restart_is_refused(launchers)

    def test_a_program_with_a_rebuilt_library_gets_into_the_next_attempt_only(self) -> None:
        self.replace("libgain_1.so", self.program("libgain_1.so").read_bytes())
        self.words = ("env", "LD_LIBRARY_PATH=.", "./model")
        launchers = self.under_way("resume")
        self.replace("libgain_1.so", self.program("libgain_7.so").read_bytes())
        self.check_restart_is_refused(launchers)


if __name__ == "__main__":
    main()
