"""A node that is restarted with other code is refused, or runs the job's own."""

import re

from harness import CannotRun, main, unsanitized, wait_until
from shares_harness import SharesTest


class ANodeWithOtherCode(SharesTest):
    def check(self, name: str, old: bytes | str, new: bytes | str, reboots: bool = False) -> None:
        """The file gives each rank a share of 1, and then of 7."""
        self.replace(name, old)
        launchers = self.under_way("resume")
        self.replace(name, new)
        if reboots:
            launchers[1].end()
            launchers[0].must_say("no spare is left")
            launchers[1] = self.on(1, "resume")
        else:
            self.kill(1, launchers[1])
            wait_until(lambda: len(self.lives(1, launchers[1])) > 1, "the rank's return")
        self.must_go_on(*launchers)
        self.assertLessEqual({total for it in launchers for total in self.sums(it)}, {3, 21})

    def check_script(self, reboots: bool) -> None:
        self.words = ("./run-model",)
        self.replace("calm", "0\n")
        self.replace("storm", "6\n")
        self.check("run-model", "#!/bin/sh\nexec ./model < calm\n", "#!/bin/sh\nexec ./model < storm\n", reboots)

    def test_does_not_get_in_by_an_edited_shell_script(self) -> None:
        self.check_script(reboots=False)

    def test_does_not_get_in_by_an_edited_shell_script_after_a_reboot(self) -> None:
        self.check_script(reboots=True)

    def test_does_not_get_in_by_an_edited_file_that_a_shell_is_given(self) -> None:
        self.words = ("env", "sh", "-e", "run-model")
        self.replace("calm", "0\n")
        self.replace("storm", "6\n")
        self.check("run-model", "exec ./model < calm\n", "exec ./model < storm\n")

    def test_does_not_get_in_by_a_library_whose_folder_is_named_for_linux(self) -> None:
        self.words = ("env", "LD_LIBRARY_PATH=linux-x86_64", "./model")
        self.check("linux-x86_64/libgain_1.so", *(self.program(f"libgain_{it}.so").read_bytes() for it in (1, 7)))

    @unsanitized
    def test_does_not_get_in_through_the_loader(self) -> None:
        old, new = (self.build("model", gain).read_bytes() for gain in (1, 7))
        loader = re.search(rb"/lib\w*/ld-[\w.-]+", old)
        if not loader:
            raise CannotRun("the program names no loader")
        self.words = (loader[0].decode(), "./model")
        self.check("model", old, new)


if __name__ == "__main__":
    main()
