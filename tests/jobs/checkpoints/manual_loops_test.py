"""Each loop that the manual shows outlives a death at each of its calls, in every language."""
import re
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import SOURCE, JobTest, Process, main, unsanitized

CALLS = {"checkpoints": 14, "batch": 4, "inner": 6, "successes": 3}
JOBS_AT_ONCE = 3


def check(test: JobTest, ranks_per_node: int, *command: object) -> None:
    """The runs without faults are those of C++, so all languages must have the same bits too."""

    def start(*words: object) -> Process:
        return test.launch("--grid", "2x3", "--spares", "column", "--ranks-per-node", ranks_per_node,
                           *["--checkpoints", "memory"] * ("checkpoints" in words), "--", *words)

    def bits(job: Process) -> list[tuple[str, str]]:
        return sorted(re.findall(r"\[(\d+)] bits (\d+)", test.assertEnds(job)))

    for loop, calls in CALLS.items():
        faultless = start(test.program("manual_loops"), loop, 0, 0)
        expected = bits(faultless)
        test.assertEqual(faultless.output().count(f"after {calls} calls"), 4 * ranks_per_node)
        for first in range(0, calls + 1, JOBS_AT_ONCE):
            jobs = {call: start(*command, loop, call % (4 * ranks_per_node), call)
                    for call in range(calls + 1)[first:first + JOBS_AT_ONCE]}
            for call, job in jobs.items():
                test.assertEqual(bits(job), expected, job.output())
                test.assertEqual(job.output().count("takes over"), min(call, 1), job.output())


class TheManualsLoops(JobTest):
    def test_outlive_deaths_in_cpp(self) -> None:
        check(self, 1, self.program("manual_loops"))

    def test_outlive_deaths_in_cpp_with_two_ranks_a_node(self) -> None:
        check(self, 2, self.program("manual_loops"))

    def test_outlive_deaths_in_c(self) -> None:
        check(self, 1, self.program("manual_loops_in_c"))

    def test_outlive_deaths_in_c_with_two_ranks_a_node(self) -> None:
        check(self, 2, self.program("manual_loops_in_c"))

    @unsanitized
    def test_outlive_deaths_in_python(self) -> None:
        self.built("python")
        check(self, 1, sys.executable, SOURCE / "tests/jobs/python/manual_loops.py")

    @unsanitized
    def test_outlive_deaths_in_python_with_two_ranks_a_node(self) -> None:
        self.built("python")
        check(self, 2, sys.executable, SOURCE / "tests/jobs/python/manual_loops.py")


@unsanitized
class TheManualsLoopsInFortran(FortranTest):
    def test_outlive_deaths(self) -> None:
        check(self, 1, self.compile(PROGRAMS / "manual_loops.f90", "-O0"))

    def test_outlive_deaths_with_two_ranks_a_node(self) -> None:
        check(self, 2, self.compile(PROGRAMS / "manual_loops.f90", "-O2"))


if __name__ == "__main__":
    main()
