// usage: throws_in_a_failed_batch throws|returns. Rank 1 dies. A batch's body leaves its sum's
// outcome to the batch's end, but its own check of the zeroed total may throw first.
#include <array>
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  if (!world.barrier()) gridcast::abort();
  if (world.rank() == 1) std::raise(SIGKILL);
  const std::array<double, 1> mine{1};
  std::array<double, 1> total{};
  const auto timestep = [&] {
    static_cast<void>(world.allreduce(mine, total, gridcast::Op::sum));
    if (total[0] <= 0 && std::string(arguments[1]) == "throws") throw std::range_error("no water");
  };
  for (;;) {
    try {
      const gridcast::Outcome outcome = world.batch(timestep);
      if (outcome) break;
      std::cout << "heard " << gridcast::name(outcome.error()) << '\n';
    } catch (const std::range_error& error) {
      std::cout << error.what() << '\n';
    }
  }
  std::cout << "the sum is " << total[0] << '\n';
}
