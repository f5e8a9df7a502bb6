"""Follows docs/tutorial.md. The model kills its own ranks in a given step, so nothing races a clock."""
import os
import re
import subprocess
import textwrap

from processes import BUILD, SOURCE, ProcessTest, main

TUTORIAL = SOURCE / "docs/tutorial.md"
MEAN = re.findall(r"\[0] the mean is \S+", TUTORIAL.read_text())[0]


def commands(step: int) -> str:
    """Those of a numbered section, fenced or indented, without their comments."""
    section = TUTORIAL.read_text().split(f"\n## {step}. ")[1].split("\n## ")[0]
    fenced = re.findall(r"^```sh\n(.*?)^```", section, re.M | re.S)
    return re.sub(r" +# .*", "", "".join(fenced) or textwrap.dedent("".join(re.findall(r"^    .*\n", section, re.M))))


class Tutorial(ProcessTest):
    """With the programs of this build, which may be sanitized. documents_test.py uses an install."""

    def setUp(self) -> None:
        super().setUp()
        for name, built in ("sum", "sum_cpp"), ("plain", "plain"), ("resilient", "resilient"):
            (self.folder / name).symlink_to(BUILD / "examples" / built)

    def shell(self, script: str) -> subprocess.Popen[str]:
        return self.start("bash", "-ec", script, PATH=f"{BUILD}:{os.environ['PATH']}")

    def follow(self, step: int) -> str:
        said = self.finish(self.shell(commands(step)))
        self.assertEqual(list(self.folder.glob("crash-*")), [], said)
        return said

    def test_six_ranks_sum(self) -> None:
        self.assertIn("[0] 6 ranks sum to 21", self.follow(1))

    def test_a_death_fails_the_plain_model(self) -> None:
        said = self.follow(2)
        self.assertEqual(said.count(MEAN), 1, said)
        self.assertIn("[0] collective 300 (halo) failed: rank 4 at (1,1) left", said)
        self.assertIn("the job failed", said)

    def test_a_restarted_rank_sends_all_back_to_the_checkpoint(self) -> None:
        said = self.follow(3)
        self.assertEqual(re.findall(r"going on from step (\d+)", said), ["0", "140"], said)
        self.assertIn(MEAN, said)

    def test_a_spare_replays_and_nobody_goes_back(self) -> None:
        said = self.follow(4)
        self.assertEqual(re.findall(r"going on from step (\d+)", said), ["0"], said)
        self.assertIn("went on, with no rank sent back, after a replay", said)
        self.assertIn(MEAN, said)

    def test_a_named_run_outlives_the_death_of_all_its_ranks(self) -> None:
        said = self.follow(5)
        self.assertIn(MEAN, said)
        self.assertIn("run plate has finished", said)

    def test_a_named_run_stops_at_a_checkpoint_and_goes_on(self) -> None:
        words, create, resume, status, stop = commands(6).splitlines()

        def resumed(attempt: int) -> subprocess.Popen[str]:
            run = self.shell(f"{words}\nexec {resume}")
            assert run.stdout
            for awaited in f"attempt {attempt} of run long begins", "going on from step":
                self.assertTrue(any(awaited in line for line in run.stdout), awaited)
            return run

        self.finish(self.shell(f"{words}\n{create}"))
        run = resumed(1)
        self.assertIn("long", self.finish(self.shell(status)))
        self.finish(self.shell(stop))
        said = self.finish(run, succeeds=False)
        self.assertEqual(run.returncode, 75, said)
        run = resumed(2)
        self.finish(self.shell("gridcast stop live"))
        said = self.finish(run, succeeds=False)
        self.assertEqual(run.returncode, 143, said)


if __name__ == "__main__":
    main()
