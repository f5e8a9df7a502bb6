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

    def test_is_the_newest_for_all_ranks_alike_or_gives_no_sum(self) -> None:
        self.built("python")
        words = "--grid", "1x2", "--fail-fast", "--", sys.executable, SOURCE / "tests/jobs/python/opens_the_newest.py"
        self.assertEnds(self.launch("--checkpoints", "disk", "--checkpoint-folder", "late", *words))
        self.assertIn("add up to 4.", self.assertEnds(self.launch(*words, "late", "late")))
        output = self.assertEnds(self.launch(*words, "late", "early"), 137)
        self.assertIn("Give all ranks one copy, or a checkpoint's name", output)
        self.assertNotRegex(output, r"add up to \d")

    def test_opens_as_arrays_in_python(self) -> None:
        save(self)
        self.assertIn(", 3 May\n", self.assertEnds(self.spawn(GRIDCAST, "checkpoints", "saved")))
        self.assertIn("passed", self.assertEnds(self.spawn(*IN_PYTHON, "read")))

    def test_is_read_by_name_in_c(self) -> None:
        save(self)
        output = self.assertEnds(self.spawn(self.program("reads_stored"), "saved"))
        self.assertEqual(output, "4 ranks, 48 bytes, step 7, heat 205\nthe checkpoint has 4 ranks, and no rank 4\n")


class AStoredCheckpointInFortran(FortranTest):
    def test_is_read_by_name_and_with_its_shape(self) -> None:
        save(self)
        output = self.assertEnds(self.spawn(self.compile(PROGRAMS / "reads_stored.f90", "-O2")))
        self.assertRegex(output, "4 ranks, 48 bytes, heat 205\n.*shape 3x2.* where .*shape 2x3")


if __name__ == "__main__":
    main()
