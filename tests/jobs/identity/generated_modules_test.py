"""All ranks load a module by its path at each step, and one dies."""
import sys

from harness import PATIENCE, SOURCE, CannotRun, JobTest, main, unsanitized, within

REFUSAL = "different builds"


@unsanitized
class AGeneratedModule(JobTest):
    def check(self, *gains: int) -> None:
        self.built("python")
        job = self.launch("--grid", "3x1", "--restarts", 1, "--checkpoints", "memory", "--",
                          sys.executable, SOURCE / "tests/jobs/python/generates_its_physics.py", *gains)
        if not within(PATIENCE, lambda: "[1] finished" in job.output() or REFUSAL in job.output()):
            raise CannotRun(job.output())
        self.assertNotIn(REFUSAL, job.output())
        self.assertIn(f"[1] the sum is {3 * gains[-1]}.", job.output())

    def test_lets_a_newcomer_in_if_it_never_changes(self) -> None:
        self.check(1, 1, 1)

    def test_lets_a_newcomer_in_if_it_changes_at_each_step(self) -> None:
        self.check(1, 2, 3)


if __name__ == "__main__":
    main()
