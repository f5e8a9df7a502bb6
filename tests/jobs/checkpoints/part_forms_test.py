"""A restore gives what was saved, or is refused: it never reads the bytes as other values."""
import sys

from fortran_harness import PROGRAMS, FortranTest
from harness import SOURCE, JobTest, main, unsanitized

IN_PYTHON = sys.executable, SOURCE / "tests/jobs/python/forms.py"


@unsanitized
class FormsInPython(JobTest):
    def check(self, case: str) -> None:
        self.built("python")
        job = self.launch("--grid", "1x2", "--checkpoints", "memory", "--", *IN_PYTHON, case)
        self.assertEqual(self.assertEnds(job).count("passed"), 2)

    def test_records_whose_fields_lie_in_another_order_are_refused(self) -> None:
        self.check("records")

    def test_another_shape_is_refused(self) -> None:
        self.check("shapes")


class FormsInFortran(FortranTest):
    def test_another_type_or_shape_is_refused(self) -> None:
        for job in self.jobs(PROGRAMS / "forms.f90", checkpoints="memory"):
            for why in "shape 2x3.* where .*shape 3x2", "<i8.* where .*<f8", "<c8.* where .*<f8":
                self.assertRegex(self.assertEnds(job), f"refused.*{why}")

    def test_python_restores_an_array_only_with_each_value_in_its_place(self) -> None:
        self.built("python")
        flags = "--grid", "1x2", "--checkpoints", "disk", "--checkpoint-folder", "saved", "--"
        self.assertEnds(self.launch(*flags, self.compile(PROGRAMS / "forms.f90")))
        self.assertEqual(self.assertEnds(self.launch(*flags, *IN_PYTHON, "from_fortran")).count("passed"), 2)


if __name__ == "__main__":
    main()
