"""A failure on one communicator makes some ranks skip a call on another, for which the rest wait."""
from fortran_harness import PROGRAMS, FortranTest
from harness import PATIENCE, main, unsanitized


@unsanitized
class ARowsCallAndThenAColumns(FortranTest):
    def end_with(self, code: int, trouble: str, seconds: float = PATIENCE) -> None:
        job = next(self.jobs(PROGRAMS / "row_then_column.f90", trouble, grid="2x3"))
        job.must_say("has split")
        self.assertEnds(job, code, seconds)

    def test_succeed_in_a_fortran_batch(self) -> None:
        self.end_with(0, "none")

    def test_stop_the_program_if_the_first_is_refused(self) -> None:
        self.end_with(1, "root", seconds=15)


if __name__ == "__main__":
    main()
