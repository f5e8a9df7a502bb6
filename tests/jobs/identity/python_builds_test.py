"""Two versions of a Python program never run as one job, however the second gets there."""

import sys
import zipapp

from harness import SOURCE, Process, main, unsanitized, wait_until
from shares_harness import SharesTest

SCRIPT = (SOURCE / "tests/jobs/python/sums_its_shares.py").read_text()
REFUSAL = "different builds"
SETTING_UP = 'from physics import GAIN\nprint("set", flush=True)\nwhile not os.path.exists("go"): time.sleep(0.02)'


class ANewerPythonProgram(SharesTest):
    def job_of(self, program: str) -> Process:
        return self.launch(*self.grid, "--restarts", 1, "--checkpoints", "memory", "--", sys.executable, program)

    def check_restart(self, job: Process) -> None:
        self.kill(1, job)
        wait_until(lambda: len(self.lives(1, job)) > 1 or REFUSAL in job.output(), "the restart")
        if REFUSAL not in job.output():
            self.must_go_on(job)
        self.assertEqual(set(self.sums(job)), {3})

    @unsanitized
    def test_does_not_get_in_through_a_link_to_its_folder(self) -> None:
        for gain in 1, 7:
            self.replace(f"release-{gain}/model.py", SCRIPT.replace("GAIN = 1", "from physics import GAIN"))
            self.replace(f"release-{gain}/physics.py", f"GAIN = {gain}\n")
        link = self.folder / "current"
        link.symlink_to("release-1")
        job = self.job_of("current/model.py")
        self.must_go_on(job)
        link.unlink()
        link.symlink_to("release-7")
        self.check_restart(job)

    @unsanitized
    def test_does_not_get_in_as_a_zip_file(self) -> None:
        def pack(gain: int) -> None:
            source = self.replace("source/__main__.py", SCRIPT.replace("GAIN = 1", f"GAIN = {gain}"))
            zipapp.create_archive(source.parent, self.folder / "model.pyz")

        pack(1)
        job = self.job_of("model.pyz")
        self.must_go_on(job)
        pack(7)
        self.check_restart(job)

    @unsanitized
    def test_does_not_get_in_by_an_edit_before_the_first_join(self) -> None:
        self.check_early_edit(SCRIPT.replace("GAIN = 1", SETTING_UP))

    @unsanitized
    def test_does_not_get_in_by_such_an_edit_of_a_module_that_was_imported_first(self) -> None:
        self.check_early_edit("import physics\n" + SCRIPT.replace("GAIN = 1", SETTING_UP))

    @unsanitized
    def test_does_not_get_in_by_an_edit_before_the_library_is_imported(self) -> None:
        self.check_early_edit(f"import os, time\n{SETTING_UP}\n" + SCRIPT.replace("GAIN = 1", ""))

    def check_early_edit(self, script: str) -> None:
        self.replace("physics.py", "GAIN = 1\n")
        self.replace("model.py", script)
        job = self.job_of("model.py")
        wait_until(lambda: job.output().count("] set\n") == 3, "the imports")
        self.replace("physics.py", "GAIN = 7\n")
        (self.folder / "go").touch()
        if self.go_on(job) and set(self.sums(job)) == {3}:  # The first lives may be refused instead.
            self.check_restart(job)
        self.assertNotIn(9, self.sums(job))


if __name__ == "__main__":
    main()
