"""A checkpoint restores on another grid if the program allows it, and any language reads it with no job."""
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import GRIDCAST, SOURCE, JobTest, main, unsanitized

IN_PYTHON = sys.executable, SOURCE / "tests/jobs/python/stored.py"


def save(test: JobTest) -> None:
    test.built("python")
    test.assertEnds(test.launch("--grid", "2x2", "--", *IN_PYTHON, "save"))


@unsanitized
class AStoredCheckpoint(JobTest):
    def test_restores_on_another_grid_only_if_the_program_declares_that_it_may(self) -> None:
        save(self)
        self.assertIn("set `any-grid`", self.assertEnds(self.launch("--grid", "1x4", "--", *IN_PYTHON, "restore"), 1))
        words = "--", *IN_PYTHON, "restore", "any-grid"
        self.assertIn("another grid, with 4 ranks", self.assertEnds(self.launch("--grid", "1x3", *words), 1))
        self.assertEqual(self.assertEnds(self.launch("--grid", "1x4", *words)).count("passed"), 4)

    def test_of_a_torus_restores_on_a_mesh_only_if_the_program_declares_that_it_may(self) -> None:
        save(self)
        words = "--grid", "2x2", "--wrap", "false", "--", *IN_PYTHON, "restore"
        self.assertIn("another `wrap`", self.assertEnds(self.launch(*words), 1))
        self.assertEqual(self.assertEnds(self.launch(*words, "any-grid")).count("passed"), 4)

    def test_opens_as_arrays_in_python(self) -> None:
        save(self)
        self.assertIn(", 3 May\n", self.assertEnds(self.spawn(GRIDCAST, "checkpoints", "saved")))
        self.assertIn("passed", self.assertEnds(self.spawn(*IN_PYTHON, "read")))

    def test_is_read_by_name_in_c(self) -> None:
        save(self)
        output = self.assertEnds(self.spawn(self.program("reads_stored"), "saved"))
        self.assertEqual(output, "4 ranks, 48 bytes, step 7, heat 205\nthe checkpoint has 4 ranks, and no rank 4\n")


@unsanitized
class TheNewestCheckpoint(JobTest):
    """`early` is a copy of the folder `late`, from one step before."""

    def setUp(self) -> None:
        super().setUp()
        self.built("python")
        self.output_of(0, "--checkpoints", "disk", "--checkpoint-folder", "late")

    def output_of(self, code: int, *flags: object, case: tuple[str, ...] = ()) -> str:
        program = sys.executable, SOURCE / "tests/jobs/python/opens_the_newest.py"
        return str(self.assertEnds(self.launch("--grid", "1x2", "--fail-fast", *flags, "--", *program, *case), code))

    def assert_gives_no_sum(self, *case: str) -> None:
        output = self.output_of(137, case=case)
        self.assertIn("Give all ranks one copy, or a checkpoint's name", output)
        self.assertNotRegex(output, r"add up to \d")

    def test_of_a_folder_that_stands_still_is_read(self) -> None:
        self.assertIn("add up to 4.", self.output_of(0, case=("late", "late")))

    def test_of_a_folder_that_goes_on_between_two_ranks_gives_no_sum(self) -> None:
        self.assert_gives_no_sum("early", "overtaken")

    def test_of_two_disks_of_which_one_is_stale_gives_no_sum(self) -> None:
        for folder, rank in ("late", 1), ("early", 0):
            for part in self.folder.glob(f"{folder}/**/rank-{rank}"):
                part.unlink()
        self.assert_gives_no_sum("late", "early")

    def test_may_differ_between_whole_copies_of_a_run(self) -> None:
        self.assertIn("add up to 3.", self.output_of(0, case=("late", "early")))

    def test_of_another_runs_folder_is_the_same_for_a_newcomer(self) -> None:
        program = sys.executable, SOURCE / "tests/jobs/python/opens_the_newest.py"
        job = self.launch("--grid", "1x3", "--restarts", 1, "--", *program, "early", "replaced", "early")
        self.assertTrue(job.says("Give all ranks one copy"), job.output())


class AStoredCheckpointInFortran(FortranTest):
    def test_is_read_by_name_and_with_its_shape(self) -> None:
        save(self)
        output = self.assertEnds(self.spawn(self.compile(PROGRAMS / "reads_stored.f90", "-O2")))
        self.assertRegex(output, "4 ranks, 48 bytes, heat 205\n.*shape 3x2.* where .*shape 2x3")


if __name__ == "__main__":
    main()
