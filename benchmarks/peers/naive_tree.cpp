// The `naive` broadcast in plain MPI, to check the emulator against links that the kernel enforces.
// In round k, each rank that holds the message sends it 2^k further on. Prints seconds a broadcast.
// usage: naive_tree BYTES REPEATS
#include <mpi.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <vector>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc != 3) MPI_Abort(MPI_COMM_WORLD, 2);
  int me = 0;
  int everyone = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &everyone);
  const int bytes = std::atoi(argv[1]);
  for (char repeat = 1; repeat <= std::atoi(argv[2]); ++repeat) {
    std::vector<char> message(bytes, me == 0 ? repeat : 0);
    MPI_Barrier(MPI_COMM_WORLD);
    const double began = MPI_Wtime();
    for (int distance = 1; distance < everyone; distance *= 2) {
      if (me < distance && me + distance < everyone) {
        MPI_Ssend(message.data(), bytes, MPI_BYTE, me + distance, 0, MPI_COMM_WORLD);
      } else if (me >= distance && me < 2 * distance) {
        MPI_Recv(message.data(), bytes, MPI_BYTE, me - distance, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
      }
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (me == 0) std::printf("{\"seconds\": %.3f}\n", MPI_Wtime() - began);
    if (std::count(message.begin(), message.end(), repeat) != bytes) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
}
