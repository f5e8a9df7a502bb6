"""Batches on real processes, in each language."""
import sys

from fortran_harness import PROGRAMS, FortranTest, compiler_is
from harness import SOURCE, JobTest, main, unsanitized


class Batches(JobTest):
    def check(self, *command: object) -> None:
        job = self.launch("--grid", "2x3", "--ranks-per-node", 2, "--", *command)
        self.assertEqual(self.assertEnds(job).count("passed"), 12)

    def test_in_c_a_mismatch_fails_all_of_it_and_a_freed_handle_abandons_it(self) -> None:
        self.check(self.program("batches_in_c"))

    def test_a_rank_that_exits_inside_one_fails_it_and_is_told(self) -> None:
        job = self.launch("--grid", "2x2", "--", self.program("batches_in_c"), "exits")
        output = self.assertEnds(job)
        self.assertEqual(output.count("in call 1 of the batch, the rank left with the batch open"), 3, output)
        self.assertIn("its results do not count", output)

    @unsanitized
    def test_in_python_a_failure_that_is_caught_inside_is_raised_at_the_end(self) -> None:
        self.built("python")
        self.check(sys.executable, SOURCE / "tests/jobs/python/batches.py")

    @unsanitized
    def test_in_python_a_split_or_a_save_on_another_communicator_is_refused_inside(self) -> None:
        self.built("python")
        job = self.launch("--grid", "2x2", "--checkpoints", "memory", "--", sys.executable,
                          SOURCE / "tests/jobs/python/refused_in_a_batch.py")
        self.assertEqual(self.assertEnds(job).count("passed"), 4)


class BatchesInFortran(FortranTest):
    def test_calls_inside_need_no_outcome_of_their_own(self) -> None:
        for job in self.jobs(PROGRAMS / "batches.f90", grid="2x3"):
            self.assertEqual(self.assertEnds(job).count("passed"), 6)

    def test_a_death_or_a_mismatch_skips_the_rest_of_a_batchs_body(self) -> None:
        for flag in "-O2", "-fopenmp" if compiler_is("gfortran") else "-O0":
            program = self.compile(PROGRAMS / "batch_bodies.f90", flag)
            job = self.launch("--grid", "2x4", "--spares", "column", "--checkpoints", "memory", "--", program)
            self.assertEqual(self.assertEnds(job).count("passed"), 6)
            self.assertIn("takes over rank 1", job.output())


class AnOpenMpWorker(FortranTest):
    def test_a_claim_takes_in_another_threads_call(self) -> None:
        if not compiler_is("gfortran"):
            self.skipTest("only gfortran is sure to come with OpenMP")
        job = self.launch("--grid", "2x2", "--", self.compile(PROGRAMS / "claims.f90", "-fopenmp"))
        self.assertEqual(self.assertEnds(job).count("passed"), 4)


if __name__ == "__main__":
    main()
