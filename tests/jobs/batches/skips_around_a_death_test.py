"""Rank 0 skips the world's sum that tells of a death. It then drops a batch of the world."""
import re
import sys

from harness import PATIENCE, SOURCE, CannotRun, JobTest, Process, main, unsanitized, within


@unsanitized
class SkipsAroundADeath(JobTest):
    def play(self, steps: str) -> Process:
        self.built("python")
        return self.launch("--grid", "2x3", "--",
                           sys.executable, SOURCE / "tests/jobs/python/skips_as_a_rank_dies.py", *steps.split())

    def check_sum(self, middle: str) -> None:
        job = self.play(f"world:world:0 {middle} world:row:0 world:row: world:row:")
        line = re.compile(r"\[0\] sum (\d) is (\d+)\.")
        if not within(PATIENCE, lambda: line.search(job.output())):
            raise CannotRun(job.output())
        place, total = line.findall(job.output())[0]
        self.assertEqual(int(total), 3 * 10 ** int(place))

    def test_sums_are_right_with_no_death(self) -> None:
        self.check_sum("ocean:world:0")

    def test_sums_are_right_after_a_barrier(self) -> None:
        self.check_sum("5 ocean:world:0 barrier")

    # journal/bugs/batch-that-moves-back-keeps-its-number.md
    def test_sums_are_right_after_a_death(self) -> None:
        self.check_sum("5 ocean:world:0")


if __name__ == "__main__":
    main()
