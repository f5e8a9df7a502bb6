"""What Fortran models commonly have round their calls: locks, local allocations, and ranks with no cells."""
import re

from fortran_harness import MODULE, PROGRAMS, FortranTest, compiler_is, shows_only_with
from harness import BUILD, Process, known_issue, main, symptom, unsanitized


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
        for lock in "lock", "nameless", "set_lock", "test_lock", "nest_lock":
            self.assertTrue(self.start(lock, "-fopenmp").says("after batch 2", seconds=10), "the next batch hangs")

    # journal/bugs/fortran-skip-ends-a-checked-build.md
    @shows_only_with("gfortran")
    @known_issue(
        "lost job or node",
        trigger="A Fortran batch fails in a program with gfortran's `-fcheck=all` or `-fcheck=recursion`, and "
                "without the flags of Gridcast's CMake target or `pkg-config`.",
        effect="Its skipped routines count as still running, so all survivors stop at their next call of one.",
        way_round="Add `-fcheck=no-recursion` after that flag.")
    def test_can_be_repeated_under_all_checks(self) -> None:
        job = self.start("allocation", *["-fcheck=all"] * compiler_is("gfortran"))
        with symptom("Recursive call to nonrecursive procedure"):
            self.assertEnds(job)

    def test_can_be_repeated_under_all_checks_with_the_packages_flags(self) -> None:
        if not compiler_is("gfortran") or MODULE != BUILD:
            self.skipTest("only gfortran has those checks, and only the main build a package")
        flags = re.findall(r" (-f\S+)", next(BUILD.glob("**/gridcast-fortran.pc")).read_text())
        self.assertEnds(self.start("allocation", "-fcheck=all", *flags))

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
