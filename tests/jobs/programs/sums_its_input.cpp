// Sums $INPUT, or 1, over the live ranks until the file `enough` exists, and prints the last sum.
#include <array>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main() try {
  const char* input = std::getenv("INPUT");
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined" << std::endl;
  while (true) {
    const std::array<int, 2> mine = {input == nullptr ? 1 : std::atoi(input),
                                     std::filesystem::exists("enough") ? 1 : 0};
    std::array<int, 2> totals = {};
    const gridcast::Outcome sum = world.allreduce(mine, totals, gridcast::Op::sum);
    if (sum && totals[1] > 0) {
      std::cout << "the sum is " << totals[0] << std::endl;
      return 0;
    }
    if (!sum && gridcast::needs_rejoin(sum.error())) return 1;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
} catch (const gridcast::JoinError& error) {
  std::cout << "join() threw: " << error.what() << std::endl;
  return 1;
}
