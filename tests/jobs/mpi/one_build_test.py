"""Under --mpi, ranks' builds are compared as in any job, although its spares run another program."""
from harness import JobTest, Process, main, unsanitized

MODEL = r"""
    #include <mpi.h>
    #include <stdio.h>
    int rate(void);
    int main(void) {
      int total = rate();
      MPI_Init(NULL, NULL);
      MPI_Allreduce(MPI_IN_PLACE, &total, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
      printf("the sum is %d\n", total);
      return MPI_Finalize();
    }"""
REFUSAL = "rank 0 and rank 1 run different builds"


@unsanitized
class MpiRanksWithTwoBuilds(JobTest):
    def setUp(self) -> None:
        super().setUp()
        self.built("gridcast-pmix")
        (self.folder / "model.c").write_text(MODEL)
        for rank, rate in enumerate([1, 100]):
            (self.folder / str(rank)).mkdir()
            (self.folder / "rate.c").write_text(f"int rate(void) {{ return {rate}; }}")
            self.execute("cc", "-shared", "-fPIC", "rate.c", "-o", f"{rank}/librate.so")
            self.execute("mpicc.openmpi", "model.c", f"-L{rank}", "-lrate", "-Wl,-rpath,$ORIGIN",
                         "-o", f"{rank}/linked")
            self.execute("mpicc.openmpi", "model.c", "rate.c", "-o", f"{rank}/whole")

    def run_apart(self, program: str, *flags: str) -> Process:
        """The only node between the two ranks is an idle one."""
        job: Process = self.launch("--mpi", "openmpi", "--grid", "1x3", "--wrap", "false", "--spares", "1,", *flags,
                                   "--", "sh", "-c", f"exec $OMPI_COMM_WORLD_RANK/{program}")
        return job

    def test_of_a_library_or_a_wrapped_program_are_refused(self) -> None:
        for program in "linked", "whole":
            output = self.assertEnds(self.run_apart(program), 2)
            self.assertIn(REFUSAL, output)
            self.assertNotIn("the sum", output)

    def test_of_a_preloaded_library_are_refused(self) -> None:
        # Rank 1 finds its own version under the same name.
        script = 'cd $OMPI_COMM_WORLD_RANK; LD_PRELOAD="./librate.so:$LD_PRELOAD" exec ../0/whole'
        job = self.launch("--mpi", "openmpi", "--grid", "1x2", "--", "sh", "-c", script)
        self.assertIn(REFUSAL, self.assertEnds(job, 2))

    def test_run_if_programs_may_differ(self) -> None:
        self.assertIn("the sum is 101", self.assertEnds(self.run_apart("linked", "--programs-differ")))


if __name__ == "__main__":
    main()
