"""What Fortran models commonly have round their calls: locks, local allocations, and ranks with no cells."""
from fortran_harness import PROGRAMS, FortranTest, compiler_is
from harness import Process, known_issue, main, symptom, unsanitized


# journal/bugs/fortran-rank-without-cells-is-refused.md
@unsanitized
class FortranRankWithoutCells(FortranTest):
    def test_takes_part_in_an_exact_sum(self) -> None:
        self.check("rank_without_cells", "sum")

    def test_takes_part_in_an_exact_sum_of_any_kind_of_argument(self) -> None:
        self.check("awkward_exact_sums")

    def test_takes_part_in_an_exchange(self) -> None:
        self.check("rank_without_cells", "exchange")

    def test_takes_part_in_an_alltoallv(self) -> None:
        self.check("rank_without_cells", "alltoallv")


@unsanitized
class AFailedFortranBatch(FortranTest):
    def start(self, case: str, *flags: str) -> Process:
        job = self.launch("--grid", "1x1", "--", self.compile(PROGRAMS / "left_behind.f90", "-O0", *flags), case)
        job.must_say("after batch 1")
        return job

    # journal/bugs/fortran-skip-leaves-a-lock-held.md
    def test_leaves_no_lock_held(self) -> None:
        if not compiler_is("gfortran"):
            self.skipTest("only gfortran is sure to come with OpenMP")
        for lock in "lock", "nameless", "set_lock":
            self.assertTrue(self.start(lock, "-fopenmp").says("after batch 2", seconds=10), "the next batch hangs")

    # journal/bugs/fortran-skip-leaks-allocations.md
    @known_issue(
        "memory",
        trigger="A Fortran batch fails while its routines have local allocations.",
        effect="They leak, each time.",
        way_round="Allocate outside the batch, or give its calls an `outcome`.")
    def test_leaks_no_allocation(self) -> None:
        with symptom("allocations after batch 1: 1"):
            self.assertIn("allocations after batch 1: 0", self.start("allocation").output())


if __name__ == "__main__":
    main()
