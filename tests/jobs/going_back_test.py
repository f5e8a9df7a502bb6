"""A restore that a program makes in order to go back, and not because it has heard of a death."""
from harness import CannotRun, JobTest, main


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


if __name__ == "__main__":
    main()
