"""A failure on one communicator makes some ranks skip a call on another, for which the rest wait."""
from fortran_harness import PROGRAMS, FortranTest
from harness import PATIENCE, known_issue, main, unsanitized


@unsanitized
class ARowsCallAndThenAColumns(FortranTest):
    def end_with(self, code: int, trouble: str, seconds: float = PATIENCE) -> None:
        job = next(self.jobs(PROGRAMS / "row_then_column.f90", trouble, grid="2x3"))
        job.must_say("has split")
        self.assertEnds(job, code, seconds)

    def test_succeed_in_a_fortran_batch(self) -> None:
        self.end_with(0, "none")

    # journal/bugs/fortran-skip-strands-a-column.md
    @known_issue(
        "hang or refusal",
        trigger="In Fortran's `batch`, a row's call fails, and a column's call comes after it.",
        effect="A job without checkpoints hangs, and does not say what failed.",
        way_round="Give calls on other communicators an `outcome`, and skip none of them.")
    def test_stop_the_program_if_the_first_is_refused(self) -> None:
        self.end_with(1, "root", seconds=15)


if __name__ == "__main__":
    main()
