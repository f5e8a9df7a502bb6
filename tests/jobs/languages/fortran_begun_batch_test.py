"""A death between Fortran's begin_batch() and end_batch(), where calls have no `outcome`."""
from fortran_harness import PROGRAMS, FortranTest
from harness import main, unsanitized


@unsanitized
class ABatchWithNoBody(FortranTest):
    def check(self, how: str) -> None:
        job = next(self.jobs(PROGRAMS / "row_sum_in_a_begun_batch.f90", how,
                             grid="2x3", spares="column", checkpoints="memory"))
        job.must_say("exited with code 9")
        self.assertFalse(job.says("ERROR STOP"), job.output())
        self.assertEnds(job)

    def test_outlives_a_death(self) -> None:
        self.check("world")

    # journal/bugs/fortran-row-sum-in-a-begun-batch-stops-survivors.md
    def test_outlives_one_with_a_sum_along_the_row(self) -> None:
        self.check("row")


if __name__ == "__main__":
    main()
