// Repeats one sum, whose order changes its bits, until there is a file named "enough". Says its
// rank, each change of members, and a digest of the sum after each change. A rank that finds a file
// named "fail-RANK" removes it, and exits with 3 without leaving.
#include <bit>
#include <cmath>
#include <cstdlib>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>
#include <utility>
#include <vector>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::cout << (world.rejoined() ? "took over rank " : "began as rank ") << world.rank() << " of "
            << world.size() << std::endl;
  bool has_news = true;
  for (std::vector<double> field(5000);;
       std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    if (std::filesystem::remove("fail-" + std::to_string(world.rank()))) std::_Exit(3);
    for (std::size_t at = 0; at < field.size(); ++at) {
      field[at] = std::sqrt(static_cast<double>(at) + 0.37 * world.rank());
    }
    field[0] = std::filesystem::exists("enough") ? 1 : 0;
    const gridcast::Outcome outcome = world.allreduce(field, field, gridcast::Op::sum);
    if (gridcast::needs_rejoin(outcome.error())) world = world.rejoin();
    if (!outcome) {
      std::cout << outcome << std::endl;
      has_news = true;
    } else if (field[0] > 0) {
      return 0;
    } else if (std::exchange(has_news, false)) {
      std::uint64_t digest = 0;
      for (const double value : field) digest = 31 * digest + std::bit_cast<std::uint64_t>(value);
      std::cout << "sum " << digest << std::endl;
    }
  }
}
