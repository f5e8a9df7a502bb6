"""survive(), finish(), `state_lost` and `stopped`, in C, Fortran and Python.

Each language has the same program. It takes three steps, saves after the second, and prints its result without a flush.
Its argument is an event. At `begin`, `result` or `end`, rank 0 dies once. With `loss`, so do ranks 0 and 3, which keep
each other's copies. With `stop`, the save stops the job. With `plain` too, it looks at no outcome of survive().
"""
import re
import signal
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import SOURCE, JobTest, Process, main, unsanitized

RESULTS = {(str(rank), str(311 + rank)) for rank in range(4)}
IN_MEMORY = "--grid", "2x3", "--spares", "column", "--checkpoints", "memory"
RESTARTED = "--grid", "2x2", "--restarts", 1, "--checkpoints", "memory"
ON_DISK = "--grid", "2x2", "--checkpoints", "disk", "--checkpoint-folder", "sea", "--stop-signal", "USR1"
JOBS_AT_ONCE = 3
MOST_CALLS = 60


def assert_right(test: JobTest, job: Process) -> str:
    output = str(test.assertEnds(job))
    test.assertEqual(set(re.findall(r"\[(\d+)] has the result (\d+)", output)), RESULTS, output)
    test.assertNotIn("never checked", output)
    return output


def outlives_deaths(test: JobTest, *command: object) -> None:
    for flags in IN_MEMORY, RESTARTED:
        for event, finishers in ("begin", 4), ("result", 4), ("end", 3):
            folder = test.folder / f"{event}-{flags[1]}"
            folder.mkdir()
            output = assert_right(test, test.launch(*flags, "--", *command, event, cwd=folder))
            test.assertTrue((folder / "has-died").exists(), output)
            test.assertEqual(output.count("has finished 0"), finishers, output)
            test.assertEqual(output.count("begins") > 4, event == "begin", output)


def outlives_a_death_in_each_call(test: JobTest, *command: object) -> None:
    strike = '[ "$GRIDCAST_PROCESS" = 1 ] && export GRIDCAST_STRIKE=kill:prepared:$0; exec "$@"'
    for first in range(1, MOST_CALLS, JOBS_AT_ONCE):
        jobs = [test.launch(*IN_MEMORY, "--", "sh", "-c", strike, call, *command, "none")
                for call in range(first, first + JOBS_AT_ONCE)]
        outputs = [assert_right(test, job) for job in jobs]
        if "SIGKILL" not in outputs[-1]:
            return test.assertGreater(first, 6, "too few calls were struck")
    test.fail("the last call was never reached")


def tells_of_a_lost_state(test: JobTest, *command: object) -> None:
    output = test.assertEnds(test.launch(*IN_MEMORY, "--", *command, "loss"), 128 + signal.SIGKILL)
    test.assertEqual(set(re.findall("has lost the states of (.*)", output)), {"0 3"}, output)
    test.assertEqual(output.count("has lost"), 4, output)
    test.assertEqual(output.count("begins"), 4, output)


def stops_and_resumes(test: JobTest, *command: object) -> None:
    output = test.assertEnds(test.launch(*ON_DISK, "--", *command, "stop"), 75)
    test.assertEqual(output.count("has stopped 1 1"), 4, output)
    test.assertNotIn("has the result", output)
    test.assertNotIn("begins", assert_right(test, test.launch(*ON_DISK, "--", *command, "stop")))


def ends_a_plain_program(test: JobTest, *command: object) -> None:
    telling = "sh", "-c", '"$@"; code=$?; echo "exits with $code"; exit $code', "sh", *command
    output = test.assertEnds(test.launch(*ON_DISK, "--", *telling, "stop", "plain"), 75)
    test.assertEqual(re.findall(r"\[\d] (.*)", output).count("exits with 75"), 4, output)
    test.assertLessEqual(set(re.findall(r"\[\d] (.*)", output)), {"begins", "exits with 75"})
    assert_right(test, test.launch(*ON_DISK, "--", *command, "stop", "plain"))
    job = test.launch(*IN_MEMORY, "--", *command, "loss", "plain")
    test.assertNotIn(job.exit_code(), (0, None))
    test.assertIn("was lost", job.output())
    test.assertEqual(job.output().count("begins"), 4, job.output())


class SurvivingInC(JobTest):
    def test_outlives_deaths_before_and_after_its_result(self) -> None:
        outlives_deaths(self, self.program("survives_in_c"))

    def test_outlives_a_death_in_each_call(self) -> None:
        outlives_a_death_in_each_call(self, self.program("survives_in_c"))

    def test_tells_of_a_lost_state(self) -> None:
        tells_of_a_lost_state(self, self.program("survives_in_c"))

    def test_stops_and_resumes(self) -> None:
        stops_and_resumes(self, self.program("survives_in_c"))


@unsanitized
class SurvivingInFortran(FortranTest):
    def setUp(self) -> None:
        super().setUp()
        self.command = self.compile(PROGRAMS / "survives.f90", "-O2")

    def test_outlives_deaths_before_and_after_its_result(self) -> None:
        outlives_deaths(self, self.command)

    def test_outlives_a_death_in_each_call(self) -> None:
        outlives_a_death_in_each_call(self, self.command)

    def test_tells_of_a_lost_state(self) -> None:
        tells_of_a_lost_state(self, self.command)

    def test_stops_and_resumes(self) -> None:
        stops_and_resumes(self, self.command)

    def test_ends_a_program_that_gives_no_outcome(self) -> None:
        ends_a_plain_program(self, self.command)


@unsanitized
class SurvivingInPython(JobTest):
    def setUp(self) -> None:
        super().setUp()
        self.built("python")
        self.command = sys.executable, SOURCE / "tests/jobs/python/survives.py"

    def test_outlives_deaths_before_and_after_its_result(self) -> None:
        outlives_deaths(self, *self.command)

    def test_outlives_a_death_in_each_call(self) -> None:
        outlives_a_death_in_each_call(self, *self.command)

    def test_tells_of_a_lost_state(self) -> None:
        tells_of_a_lost_state(self, *self.command)

    def test_stops_and_resumes(self) -> None:
        stops_and_resumes(self, *self.command)

    def test_ends_a_program_that_catches_nothing(self) -> None:
        ends_a_plain_program(self, *self.command)


if __name__ == "__main__":
    main()
