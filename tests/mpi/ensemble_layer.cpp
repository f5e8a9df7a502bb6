// A layer of MPI's profiling interface, which gives even and odd ranks each a world of their own.
#pragma GCC visibility push(default)
#include <mpi.h>
#pragma GCC visibility pop

namespace {
MPI_Comm own_world = MPI_COMM_NULL;
}

int MPI_Init(int* argc, char*** argv) {
  if (const int code = PMPI_Init(argc, argv); code != MPI_SUCCESS) return code;
  int rank = 0;
  PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return PMPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &own_world);
}

int MPI_Allreduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                  MPI_Comm comm) {
  return PMPI_Allreduce(sendbuf, recvbuf, count, datatype, op,
                        comm == MPI_COMM_WORLD ? own_world : comm);
}
