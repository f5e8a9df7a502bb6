// Counts the ranks of its world, as its very first call.
#include <mpi.h>

#include <cstdio>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int ranks = 1;
  MPI_Allreduce(MPI_IN_PLACE, &ranks, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  std::printf("counted %d\n", ranks);
  std::fflush(stdout);
  return MPI_Finalize();
}
