// Makes long sums, and checks each, in rounds. Round N begins once the file `round-N` exists, and
// the links are idle until then. It ends at its first failure.
#include <algorithm>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main() {
  using namespace std::chrono_literals;
  gridcast::Communicator world = gridcast::join();
  std::vector<long> field(256 << 10);  // Long enough for side streams.
  for (long round = 1;; ++round) {
    while (!std::filesystem::exists("round-" + std::to_string(round)))
      std::this_thread::sleep_for(10ms);
    for (int sum = 0; sum < 10; ++sum) {
      std::ranges::fill(field, round);
      const gridcast::Outcome outcome = world.allreduce(field, field, gridcast::Op::sum);
      if (!outcome) return std::cout << outcome << std::endl, 1;
      if (std::ranges::count(field, round * world.size()) != std::ssize(field)) gridcast::abort();
    }
    std::cout << "round " << round << " is over" << std::endl;
  }
}
