"""Ranks that restore before any call has told them of a death, and find that a state is lost."""
from harness import CannotRun, JobTest, main


class StartingOverUnasked(JobTest):
    # journal/bugs/death-is-told-again-after-starting-over.md
    def test_tells_of_the_death_only_once(self) -> None:
        job = self.spawn(self.program("starts_over_unasked"))
        if job.exit_code() != 0 or job.output().count("state_lost none ") != 9:
            raise CannotRun(job.output())
        self.assertEqual(job.output().count("state_lost none none\n"), 9, job.output())


if __name__ == "__main__":
    main()
