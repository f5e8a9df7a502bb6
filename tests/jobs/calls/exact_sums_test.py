"""Exact sums, on real processes. Their time is in benchmarks/time_exact_sum.cpp."""
import sys

from fortran_harness import FortranTest
from harness import GRIDCAST, SOURCE, JobTest, main, unsanitized


class ExactSums(JobTest):
    def check_against_fractions(self, grid: str, ranks_per_node: int, ranks: int) -> None:
        self.built("python")
        job = self.launch("--grid", grid, "--ranks-per-node", ranks_per_node, "--",
                          sys.executable, SOURCE / "tests/jobs/python/exact_sums.py")
        self.assertEqual(self.assertEnds(job).count("passed"), ranks)

    @unsanitized
    def test_one_rank_rounds_as_rational_arithmetic_does(self) -> None:
        self.check_against_fractions("1x1", 1, 1)

    @unsanitized
    def test_any_split_among_nodes_and_local_ranks_gives_the_same_bits(self) -> None:
        self.check_against_fractions("1x3", 2, 6)

    def test_in_c_ranks_may_give_different_counts(self) -> None:
        output = self.assertEnds(self.launch("--grid", "1x2", "--", self.program("exact_sum_in_c")))
        self.assertEqual((output.count("total 3\n"), output.count("] refused")), (2, 2), output)

    def test_a_workload_checks_its_exact_sums_through_a_death(self) -> None:
        workload = self.folder / "exact.toml"
        workload.write_text('name = "exact"\nseed = 1\ntimesteps = 3\ngrid = {shape = "3x3"}\n'
                            'step = [{op = "allreduce", reduce = "exact", bytes = "40kB", repeat = 5}]\n'
                            'fault = [{kind = "kill", nodes = [4], timestep = 1}]\n')
        for how in [], ["--simulate"]:
            self.assertIn("wrong results: 0", self.assertEnds(self.spawn(GRIDCAST, "bench", workload, *how)))


class ExactSumsInFortran(FortranTest):
    def test_a_field_or_each_of_its_columns_is_summed(self) -> None:
        self.check("exact_sums")


if __name__ == "__main__":
    main()
