"""A program goes back as a rank dies, changes its state, and saves that at once."""
import re
import sys

from harness import SOURCE, CannotRun, JobTest, main, unsanitized


@unsanitized
class GoingBackToSave(JobTest):
    def check(self, attempt: str) -> None:
        self.built("python")
        job = self.launch("--grid", "2x2", "--spares", 1, "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/goes_back_and_saves.py", attempt)
        if job.exit_code() != 0:
            raise CannotRun(job.output())
        self.assertEqual(re.findall(r"ends with timesteps ([\d ]+)", job.output()), 3 * ["4 4 4"])

    def test_keeps_ranks_alike_if_the_restore_undoes_something(self) -> None:
        self.check("changes")

    # journal/bugs/save-after-going-back-hides-a-death.md
    def test_keeps_ranks_alike_if_the_restore_undoes_nothing(self) -> None:
        self.check("copy")


if __name__ == "__main__":
    main()
