// Makes long sums, and checks each, in rounds. Round N begins once the file `round-N` exists, and
// the links are idle until then. It ends at its first failure.
#include <algorithm>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <random>
#include <thread>

int main() {
  using namespace std::chrono_literals;
  gridcast::Communicator world = gridcast::join();
  // Long enough for side streams. Its bits are random, since constants may be compressed into
  // packets that are short enough to pass a test's firewall.
  std::vector<std::uint64_t> noise(256 << 10);
  std::ranges::generate(noise, std::mt19937_64(noise.size()));
  std::vector<std::uint64_t> field(noise.size());
  for (long round = 1;; ++round) {
    while (!std::filesystem::exists("round-" + std::to_string(round)))
      std::this_thread::sleep_for(10ms);
    for (int sum = 0; sum < 10; ++sum) {
      const auto own = [round](std::uint64_t bits) { return bits + round; };
      std::ranges::transform(noise, field.begin(), own);
      const gridcast::Outcome outcome = world.allreduce(field, field, gridcast::Op::sum);
      if (!outcome) return std::cout << outcome << std::endl, 1;
      const auto total = [&](std::uint64_t bits) { return own(bits) * world.size(); };
      if (!std::ranges::equal(field, noise, {}, {}, total)) gridcast::abort();
    }
    std::cout << "round " << round << " is over" << std::endl;
  }
}
