"""A restore that a program makes in order to go back, and not because it has heard of a death."""
import re
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized, wait_until

IN_PYTHON = sys.executable, SOURCE / "tests/jobs/python/goes_back.py"


class GoingBack(JobTest):
    def check(self, victim: int) -> None:
        job = self.launch("--grid", "2x3", "--spares", 2, "--checkpoints", "memory", "--",
                          self.program("goes_back"), victim)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("timestep 0.5, sum 20\n"), 4, job.output())

    def test_serves_to_halve_a_timestep(self) -> None:
        self.check(victim=-1)

    # journal/bugs/going-back-hides-a-death.md
    def test_does_not_hide_a_death(self) -> None:
        self.check(victim=1)

    def outlives_a_death(self, *command: object) -> None:
        job = self.launch("--grid", "2x3", "--spares", 2, "--checkpoints", "memory", "--", *command)
        wait_until(lambda: job.output().count("unstable") >= 4 or job.popen.poll() is not None, "the last step")
        (self.folder / "go").touch()
        self.assertEqual(self.assertEnds(job).count("timestep 0.5, sum 20\n"), 4)
        if "one-place" in command:  # Each survivor's restore fails, once, and no other call.
            self.assertCountEqual(re.findall(r"rank (\d) is sent back from step (\d+)", job.output()),
                                  [(rank, "9") for rank in "023"])

    def test_outlives_a_death_if_the_program_restores_at_one_place(self) -> None:
        self.outlives_a_death(self.program("goes_back"), 1, "one-place")

    @unsanitized
    def test_python_outlives_a_death_with_one_place_or_two(self) -> None:
        self.built("python")
        self.outlives_a_death(*IN_PYTHON, 1, "one-place")
        self.outlives_a_death(*IN_PYTHON, 1)


if __name__ == "__main__":
    main()
