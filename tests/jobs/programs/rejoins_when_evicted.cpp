// Sums until there is a file named "enough", and rejoins whenever it must. Says how many ranks each
// success had, if that is news, and "still" at every hundredth.
#include <array>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>
#include <utility>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::size_t ranks = 0;
  for (int successes = 0;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    std::array<int, 2> sum{1, std::filesystem::exists("enough") ? 1 : 0};
    const gridcast::Outcome outcome = world.allreduce(sum, sum, gridcast::Op::sum);
    if (gridcast::needs_rejoin(outcome.error())) {
      std::cout << "rejoining" << std::endl;
      world = world.rejoin();
    }
    if (!outcome) continue;
    if (sum[0] != std::ssize(outcome.members())) return 1;
    if (std::exchange(ranks, outcome.members().size()) != outcome.members().size()) {
      std::cout << ranks << " ranks" << std::endl;
    }
    if (++successes % 100 == 0) std::cout << "still" << std::endl;
    if (sum[1] > 0) return 0;
  }
}
