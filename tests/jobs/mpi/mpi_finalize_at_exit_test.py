"""Correct MPI programs that leave MPI_Finalize to an exit handler, under the drop-in."""
from harness import CannotRun, JobTest, Process, main, unsanitized

# Ranks 0 to 3 may make a long sum. Any other has no work, and returns once the file `enough` exists.
PROGRAM = """
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void finalize(void) { MPI_Finalize(); }
int main(int count, char** words) {
  static int rank, field[4096];
  MPI_Comm part;
  atexit(finalize);
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank < 4, rank, &part);
  if (rank < 4 && count > 1) MPI_Allreduce(MPI_IN_PLACE, field, 4096, MPI_INT, MPI_SUM, part);
  while (rank >= 4 && access("enough", F_OK) != 0) usleep(1000);
  fprintf(stderr, "rank %d returns\\n", rank);
}
"""
LAUNCHERS = {
    "openmpi": "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1 --mca btl self,vader "
               "--mca oob_tcp_if_include lo",
    "mpich": "mpirun.mpich",
}


@unsanitized
class FinalizingAtExit(JobTest):
    def start(self, host: str, rows: int, *arguments: str, **settings: object) -> Process:
        drop_in = self.built(f"libgridcast_{host}.so")
        (self.folder / "program.c").write_text(PROGRAM)
        compiler = self.spawn(f"mpicc.{host}", "program.c", "-o", "program")
        if compiler.exit_code() != 0:
            raise CannotRun(compiler.output())
        settings = {"grid": f"{rows}x2", "listen": "127.0.0.1", **settings}
        return self.spawn(*LAUNCHERS[host].split(), "-n", 2 * rows, "env", f"LD_PRELOAD={drop_in}",
                          *[f"GRIDCAST_{name.upper()}={value}" for name, value in settings.items()],
                          "./program", *arguments)

    # journal/bugs/mpi-rank-that-ends-as-nodes-start.md
    def test_a_rank_may_end_while_the_nodes_start(self) -> None:
        for latency in "200ms", "500ms", "1s":  # It stretches the drop-in's own first call.
            (self.folder / "enough").unlink(missing_ok=True)
            job = self.start("openmpi", 3, "sums", emulate="on", latency=latency, log="debug",
                             threshold=1000, suspicion_timeout="30s")
            job.must_say("(2,1): started: ")
            (self.folder / "enough").touch()
            job.says("exits with a call open")
            code = job.exit_code(10)  # After a death, mpirun itself may never end.
            self.assertNotIn("exits with a call open", job.output())
            if code != 0:
                raise CannotRun(job.output())

    def test_the_summary_does_not_fail_a_job_of_mpich(self) -> None:
        plain = self.start("mpich", 1)
        if plain.exit_code() != 0:
            raise CannotRun(plain.output())
        for _ in range(5):  # The launcher is sent freed memory, which could be harmless.
            self.assertEnds(self.start("mpich", 1, summary=1))


if __name__ == "__main__":
    main()
