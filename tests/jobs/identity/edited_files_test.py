"""A launcher keeps to the files that it first read, and a named run to the links that it was created for."""

import os
import shutil

from harness import GRIDCAST, SOURCE, main
from shares_harness import SharesTest


class TheNextAttempt(SharesTest):
    def test_has_the_settings_that_resume_began_with(self) -> None:
        self.replace("sea.toml", 'algorithms = "allreduce=row-column"\n')
        self.flags = ("--settings", "sea.toml")
        self.words = ("sh", "-c", "cat $GRIDCAST_SETTINGS; exec ./model")
        launchers = self.under_way("resume")
        self.replace("sea.toml", 'algorithms = "allreduce=halving"\n')
        self.end_attempt(launchers[0])
        self.assert_go_on(*launchers, sums={3})
        self.assertNotIn("halving", launchers[0].output())
        self.assertGreater(launchers[0].output().count("allreduce=row-column"), 1)

    def test_has_the_key_that_resume_began_with(self) -> None:
        launchers = self.under_way("resume")
        self.replace("key-1", os.urandom(32))
        (self.folder / "key-2").unlink()
        self.end_attempt(launchers[2])
        self.assert_go_on(*launchers, sums={3})

    def test_needs_neither_the_host_file_nor_the_wiring(self) -> None:
        files = [self.replace("hosts", f"{self.network}.1\n"), self.replace("sea.toml", ""),
                 self.replace("wiring", "".join(f"{self.network}.1:{self.port + 9 + at}\n" for at in range(3)))]
        words = ("--job-name", "sea", "--checkpoint-folder", "disk", *self.grid, "--port", self.port,
                 "--hosts", "./hosts", "--settings", "sea.toml", "--wiring", "wiring", "--", "./model")
        self.assertEnds(self.spawn(GRIDCAST, "create", *words))
        launcher = self.spawn(GRIDCAST, "resume", *words)
        self.must_go_on(launcher)
        for file in files:
            file.unlink()
        self.end_attempt(launcher)
        self.assert_go_on(launcher, sums={3})


class AStandbyWhoseKeyFileIsReplaced(SharesTest):
    def test_takes_a_place_with_the_key_that_it_began_with(self) -> None:
        self.flags = self.standby()
        *hosts, standby = self.under_way("run", machines=4)
        self.replace("key-3", os.urandom(32))
        hosts[2].end()
        self.assert_go_on(standby, sums={3})


class TheLinksOfANamedRun(SharesTest):
    def setUp(self) -> None:
        super().setUp()
        self.replace("wiring", "".join(f"{self.network}.1:{self.port + 9 + at}\n" for at in range(3)))
        (self.folder / "finish").touch()

    def ask(self, verb: str, *flags: str, code: int = 0) -> str:
        words = ("--job-name", "sea", "--checkpoint-folder", "disk", *self.grid, "--port", self.port)
        return self.assertEnds(self.spawn(GRIDCAST, verb, *words, *flags, "--", "./model"), code)

    def test_stay_emulated(self) -> None:
        self.ask("create")
        self.assertIn("on emulated links", self.ask("resume", "--wiring=wiring", code=2))

    def test_stay_emulated_though_wiring_outranks_the_settings_file(self) -> None:
        self.replace("sea.toml", "emulate = true\n")
        self.ask("create", "--settings=sea.toml")
        self.assertIn("on emulated links", self.ask("resume", "--settings=sea.toml", "--wiring=wiring", code=2))

    def test_stay_real(self) -> None:
        self.ask("create", "--wiring=wiring")
        self.assertIn("on real links", self.ask("resume", code=2))
        self.assertIn("the sum is 3", self.ask("resume", "--wiring=wiring"))

    def test_may_be_wired_if_its_record_is_too_old_to_say(self) -> None:
        shutil.copytree(SOURCE / "tests/jobs/stored/named-1/open", self.folder / "disk")
        self.replace("model", self.program("flushes_each_step").read_bytes())
        self.replace("wiring", "".join(f"{self.network}.1:{self.port + 9 + at}\n" for at in range(2)))
        self.grid = ("--grid", "1x2")
        self.assertIn("[1] restored 2\n", self.ask("resume", "--wiring=wiring"))

    def test_may_be_wired_later_if_they_were_real(self) -> None:
        self.ask("create", "--emulate=false")
        self.assertIn("the sum is 3", self.ask("resume", "--emulate=false", "--wiring=wiring"))


if __name__ == "__main__":
    main()
