// The ranks of ../pieces/runs.py. All of one run add the same $TERM_OF_RUN, until the file
// `stop-$TERM_OF_RUN` exists. So a sum shows a stranger, although all have the same command.
#include <unistd.h>

#include <array>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>
#include <utility>

int main() try {
  const std::string term = std::getenv("TERM_OF_RUN");
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined " << term << " as " << ::getpid() << std::endl;
  std::array<int, 2> total{};
  for (int last = 0; total[1] == 0; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    const std::array mine{std::stoi(term), std::filesystem::exists("stop-" + term) ? 1 : 0};
    const gridcast::Outcome sum = world.allreduce(mine, total, gridcast::Op::sum);
    if (!sum) continue;
    const auto members = static_cast<int>(sum.members().size());
    if (total[0] != mine[0] * members) std::cout << "WRONG" << std::endl;
    if (std::exchange(last, members) != members) {
      std::cout << "sum of " << term << " over " << members << std::endl;
    }
  }
} catch (const gridcast::JoinError& error) {
  std::cout << "thrown: " << error.what() << std::endl;
  return 1;
}
