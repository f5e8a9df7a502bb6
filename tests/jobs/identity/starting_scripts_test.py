"""A script that starts the program is part of its build, however the command names it."""

import os
import sys

from harness import PATIENCE, main, unsanitized, within
from shares_harness import SharesTest

SHELL = "#!/bin/sh\necho %d | ./model\n"
PYTHON = "import os\nos.execvp('sh', ['sh', '-c', 'echo %d | ./model'])\n"


class AnEditedStartingScript(SharesTest):
    def check(self, name: str, text: str, *words: str, mode: int = 0o600) -> None:
        self.replace(name, text % 1).chmod(mode)
        job = self.launch(*self.grid, "--checkpoints", "memory", "--restarts", 1, "--", *words,
                          variables={"PATH": f"{self.folder}/bin:{os.environ['PATH']}"})
        self.must_go_on(job)
        self.replace(name, text % 7).chmod(mode)
        self.kill(1, job)
        within(PATIENCE, lambda: "different builds" in job.output() or set(self.sums(job)) != {6})
        self.assertEqual(set(self.sums(job)), {6})

    def test_is_refused_after_a_shells_flags(self) -> None:
        self.check("run.sh", SHELL, "bash", "-eu", "run.sh")

    def test_is_refused_after_a_shells_named_option(self) -> None:
        self.check("run.sh", SHELL, "bash", "-euo", "pipefail", "run.sh")

    def test_is_refused_if_a_wrapper_finds_it_on_the_path(self) -> None:
        self.check("bin/run.sh", SHELL, "nice", "run.sh", mode=0o700)

    def test_is_refused_inside_a_shells_command(self) -> None:
        self.check("run.sh", SHELL, "sh", "-c", "./run.sh 2>&1", mode=0o700)

    @unsanitized
    def test_is_refused_if_python_runs_it(self) -> None:
        self.check("run.py", PYTHON, sys.executable, "run.py")


if __name__ == "__main__":
    main()
