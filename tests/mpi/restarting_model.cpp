// A plain MPI model with restart files of its own, like an ocean's. It begins from the step in the
// file `start`, and prints its last bits once there is a file `end` and it has come to that step.
// Each rank writes restart-STEP-RANK every 10 steps, and in the step in which any has had SIGUSR1.
//
// usage: restarting_model [abort|crash|quit], which rank 1 then does in its first step
//        restarting_model slow, which takes SIGTERM too, and needs 2 s for the step that it comes
//        in
#include <mpi.h>

#include <chrono>
#include <csignal>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>

namespace {

volatile std::sig_atomic_t has_had_signal = 0;

std::uint64_t number_in(const std::string& file, std::uint64_t otherwise) {
  std::uint64_t number = 0;
  return std::ifstream(file) >> number ? number : otherwise;
}

std::string restart_file(std::uint64_t step, int rank) {
  return "restart-" + std::to_string(step) + "-" + std::to_string(rank);
}

void save(std::uint64_t step, int rank, std::uint64_t state) {
  const std::string unfinished = "unfinished-" + std::to_string(rank);
  std::ofstream(unfinished) << state;
  std::filesystem::rename(unfinished, restart_file(step, rank));
}

void fail(const std::string& how) {
  if (how == "abort") MPI_Abort(MPI_COMM_WORLD, 7);
  if (how == "crash") std::raise(SIGALRM);
  std::exit(0);
}

std::uint64_t advance(std::uint64_t state, int rank, int size) {
  std::uint64_t halo = 0;
  MPI_Sendrecv(&state, 1, MPI_UINT64_T, (rank + 1) % size, 0, &halo, 1, MPI_UINT64_T,
               (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return state * 6364136223846793005U + halo + rank;
}

}  // namespace

int main(int count, char** words) {
  std::signal(SIGUSR1, [](int) { has_had_signal = 1; });
  const bool is_slow = count > 1 && words[1] == std::string("slow");
  if (is_slow) std::signal(SIGTERM, [](int) { has_had_signal = 1; });
  MPI_Init(&count, &words);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  std::uint64_t step = number_in("start", 0);
  std::uint64_t state = step == 0 ? rank : number_in(restart_file(step, rank), 0);
  std::cout << "rank " << rank << " of " << size << " begins from " << step << '\n' << std::flush;
  if (count > 1 && rank == 1 && !is_slow) fail(words[1]);
  for (int wishes[2] = {}; wishes[0] == 0 && wishes[1] == 0;) {
    state = advance(state, rank, size);
    ++step;
    wishes[0] = has_had_signal;
    if (is_slow && wishes[0] != 0) std::this_thread::sleep_for(std::chrono::seconds(2));
    wishes[1] = step >= number_in("end", UINT64_MAX) ? 1 : 0;
    MPI_Allreduce(MPI_IN_PLACE, wishes, 2, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (step % 10 == 0 || wishes[0] != 0) save(step, rank, state);
    if (wishes[0] != 0) std::cout << "has had its signal at " << step << '\n';
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  MPI_Allreduce(MPI_IN_PLACE, &state, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
  if (rank == 0) std::cout << "step " << step << " has the bits " << state << '\n';
  MPI_Finalize();
}
