/* Every collective from C, or with -DUSE_MPI from MPI, which has no halo. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static const char* const kNames[] = {"barrier",   "broadcast", "scatter",   "gather",
                                     "allgather", "reduce",    "allreduce", "reduce_scatter",
                                     "alltoall",  "halo"};
static int rank, size, block, whole;
static double *in, *out;

#ifdef USE_MPI
#include <mpi.h>

enum { kCollectives = 9 };

static void join(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
}

static void leave(void) { MPI_Finalize(); }

static int call(int which) {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Datatype f64 = MPI_DOUBLE;
  switch (which) {
    case 0:
      return MPI_Barrier(world);
    case 1:
      return MPI_Bcast(rank == size - 1 ? in : out, whole, f64, size - 1, world);
    case 2:
      return MPI_Scatter(in, block, f64, out, block, f64, size - 1, world);
    case 3:
      return MPI_Gather(in, block, f64, out, block, f64, 0, world);
    case 4:
      return MPI_Allgather(in, block, f64, out, block, f64, world);
    case 5:
      return MPI_Reduce(in, out, whole, f64, MPI_SUM, 0, world);
    case 6:
      return MPI_Allreduce(in, out, whole, f64, MPI_SUM, world);
    case 7:
      return MPI_Reduce_scatter_block(in, out, block, f64, MPI_SUM, world);
    default:
      return MPI_Alltoall(in, block, f64, out, block, f64, world);
  }
}
#else
#include <gridcast/gridcast.h>

enum { kCollectives = 10 };
static gridcast_comm* world;

static void join(void) {
  if (gridcast_join(NULL, &world) != GRIDCAST_OK) exit(1);
  rank = gridcast_rank(world);
  size = gridcast_size(world);
}

static void leave(void) { gridcast_free(world); }

static int call(int which) {
  const gridcast_type f64 = GRIDCAST_F64;
  switch (which) {
    case 0:
      return gridcast_barrier(world);
    case 1:
      return gridcast_broadcast(world, rank == size - 1 ? in : out, whole, f64, size - 1);
    case 2:
      return gridcast_scatter(world, in, out, block, f64, size - 1, NULL);
    case 3:
      return gridcast_gather(world, in, out, block, f64, 0, NULL);
    case 4:
      return gridcast_allgather(world, in, out, block, f64, NULL);
    case 5:
      return gridcast_reduce(world, in, out, whole, f64, GRIDCAST_SUM, 0);
    case 6:
      return gridcast_allreduce(world, in, out, whole, f64, GRIDCAST_SUM);
    case 7:
      return gridcast_reduce_scatter(world, in, out, block, f64, GRIDCAST_SUM, NULL);
    case 8:
      return gridcast_alltoall(world, in, out, block, f64);
    default:
      return gridcast_halo(world, in, out, block, f64);
  }
}
#endif

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec * 1e-9;
}

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  join();
  block = atoi(argv[1]);
  whole = block * size;
  const int calls = atoi(argv[2]), rounds = atoi(argv[3]), room = size > 4 ? whole : 4 * block;
  in = malloc(room * sizeof(double));
  out = malloc(room * sizeof(double));
  for (int i = 0; i < room; ++i) in[i] = (rank + 1) * (1 + i % 5);
  for (int which = 0; which < kCollectives; ++which) {
    memset(out, 0, room * sizeof(double));
    for (int round = 0; round < rounds; ++round) {
      if (call(0) != 0) return 1;
      const double start = now();
      for (int i = 0; i < calls; ++i) {
        if (call(which) != 0) return 1;
      }
      const double took = now() - start;
      double checksum = 0;
      for (int i = 0; i < room; ++i) checksum += out[i] * (1 + i % 7);
      printf("%s %d %d %g %.0f\n", kNames[which], round, rank, took, checksum);
      fflush(stdout);
    }
  }
  leave();
  return 0;
}
