"""An open bug of Open MPI 4.1.4 over libfabric."""
import re

from harness import JobTest, known_issue, main, symptom, unsanitized

MODEL = r"""
    #include <malloc.h>
    #include <mpi.h>
    #include <stdio.h>
    int main(void) {
      int field[16] = {0}, column[8];
      long before = 0;
      MPI_Init(NULL, NULL);
      for (int step = -100; step < 2000; ++step) {
        if (step == 0) before = mallinfo2().uordblks;
        MPI_Datatype type;
        MPI_Request send;
        MPI_Type_vector(8, 1, 2, MPI_INT, &type);
        MPI_Type_commit(&type);
        MPI_Isend(field, 1, type, 0, 0, MPI_COMM_WORLD, &send);
        MPI_Recv(column, 8, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&send, MPI_STATUS_IGNORE);
        MPI_Type_free(&type);
      }
      printf("each step took %ld bytes\n", ((long)mallinfo2().uordblks - before) / 2000);
      return MPI_Finalize();
    }"""


@unsanitized
class AnMpiDatatype(JobTest):
    @known_issue("memory", cause="MPI",
                 trigger="Under `--mpi` with Open MPI 4.1.4, a program makes a datatype in each step, gives it to a "
                         "nonblocking send, and frees it.",
                 effect="Its memory is never freed.", way_round="Make each datatype once, or use Open MPI 5.")
    def test_that_was_sent_and_freed_holds_no_memory(self) -> None:
        self.built("gridcast-pmix")
        (self.folder / "model.c").write_text(MODEL)
        self.execute("mpicc.openmpi", "model.c", "-o", "model")
        output = self.assertEnds(self.launch("--mpi", "openmpi", "--grid", "1x1", "--", "./model"))
        [growth] = re.findall(r"each step took (-?\d+) bytes", output)
        with symptom("not less than"):
            self.assertLess(int(growth), 100)


if __name__ == "__main__":
    main()
