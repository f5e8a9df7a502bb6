"""A name is split anew between a save and a death, and the program splits only if reopen() gives nothing."""
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


@unsanitized
class TeamsThatChange(JobTest):
    def check(self, step_of_death: int) -> None:
        self.built("python")
        job = self.launch("--grid", "2x3", "--spares", "column", "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/changes_its_teams.py", step_of_death)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertIn(f"rank 0 has {2 * 11 + 2 * 101}.", job.output())

    def test_give_their_sums(self) -> None:
        self.check(-1)

    def test_give_them_after_a_death_before_the_change(self) -> None:
        self.check(1)

    # journal/bugs/reopen-gives-a-split-of-a-later-step.md
    def test_give_them_after_a_death_after_the_change(self) -> None:
        self.check(3)


if __name__ == "__main__":
    main()
