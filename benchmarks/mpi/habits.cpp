// Small MPI programs with the habits of large ones. Each prints an answer, and its own time.
// usage: habits NAME
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <map>
#include <string>
#include <vector>

namespace {

int rank = 0;
int size = 0;

void report(double answer, double seconds) {
  if (rank == 0) std::printf("answer %.10g\nseconds %.4g\n", answer, seconds);
}

// Timed from outside, this shows what starting and ending cost.
void nothing() {
  if (rank == 0) std::puts("answer 0");
}

// An ocean model's solver: 500 tiny sums a timestep, each after a halo exchange.
void tiny_sums() {
  constexpr int kSide = 64;
  std::array<int, 2> lengths{};
  MPI_Dims_create(size, 2, lengths.data());
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Cart_create(MPI_COMM_WORLD, 2, lengths.data(), std::array{1, 1}.data(), 0, &grid);
  std::vector<double> tile(kSide * kSide, rank % 7);
  std::vector<double> halo(kSide);
  double norm = 0;
  const double start = MPI_Wtime();
  for (int iteration = 0; iteration < 10 * 500; ++iteration) {
    for (int side = 0; side < 4; ++side) {
      int from = 0;
      int to = 0;
      MPI_Cart_shift(grid, side / 2, side % 2 * 2 - 1, &from, &to);
      MPI_Sendrecv(&tile[side * kSide], kSide, MPI_DOUBLE, to, 0, halo.data(), kSide, MPI_DOUBLE,
                   from, 0, grid, MPI_STATUS_IGNORE);
      for (int i = 0; i < kSide; ++i)
        tile[side * kSide + i] += 0.1 * (halo[i] - tile[side * kSide + i]);
    }
    norm = 0;
    for (double& cell : tile) norm += (cell *= 0.999) * cell;
    MPI_Allreduce(MPI_IN_PLACE, &norm, 1, MPI_DOUBLE, MPI_SUM, grid);
  }
  report(norm, MPI_Wtime() - start);
}

// The median time of a synchronous send to a rank that has waited in a long broadcast for 50 ms.
void message_to_waiter() {
  std::vector<double> field(1 << 18, rank);
  std::vector<double> seconds;
  for (int sample = 0; sample < 15; ++sample) {
    int word = 0;
    MPI_Request request = MPI_REQUEST_NULL;
    if (rank == 1) MPI_Irecv(&word, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) usleep(50'000);
    const double start = MPI_Wtime();
    if (rank == 0) MPI_Ssend(&word, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    seconds.push_back(MPI_Wtime() - start);
    MPI_Bcast(field.data(), int(field.size()), MPI_DOUBLE, 0, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  std::sort(seconds.begin(), seconds.end());
  report(field.back(), seconds[seconds.size() / 2]);
}

// The time of one MPI_Comm_dup. MPICH has room for only about 2,000 communicators.
void duplicates() {
  std::vector<MPI_Comm> copies(1000);
  const double start = MPI_Wtime();
  for (MPI_Comm& copy : copies) MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  report(0, (MPI_Wtime() - start) / double(copies.size()));
}

void stopped_for_a_minute() {
  std::vector<double> field(1 << 18, 1.0);
  const std::string me = std::to_string(getpid());
  const std::string stop = "kill -STOP " + me + "; sleep 60; kill -CONT " + me;
  const double start = MPI_Wtime();
  if (rank == 1 && std::system(stop.c_str()) != 0) MPI_Abort(MPI_COMM_WORLD, 1);
  MPI_Allreduce(MPI_IN_PLACE, field.data(), int(field.size()), MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  report(field.back(), MPI_Wtime() - start);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> habits = {{"nothing", nothing},
                                                    {"tiny-sums", tiny_sums},
                                                    {"message-to-waiter", message_to_waiter},
                                                    {"duplicates", duplicates},
                                                    {"stopped-rank", stopped_for_a_minute}};
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  habits.at(argv[1])();
  if (rank == 0) std::puts("done");
  std::fflush(stdout);
  MPI_Finalize();
}
