// usage: goes_back VICTIM. A model that has become unstable goes back to its checkpoint, and halves
// its timestep. The rank VICTIM dies just before that. Each rank prints its last timestep and sum.
#include <array>
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  const bool dies = world.rank() == std::stoi(arguments[1]) && !world.rejoined();
  int step = 0;
  double timestep = 1;
  std::array<double, 1> height{};
  std::array<double, 1> total{};
  const gridcast::RankState state{{"step", step}, {"timestep", timestep}, {"height", height}};
  for (;;) {
    gridcast::Outcome outcome = world.restore(state);
    if (outcome.error() == gridcast::Error::no_checkpoint) outcome = world.start_over(state);
    while (outcome && step < 10) {
      ++step;
      height[0] += timestep;
      outcome = world.allreduce(height, total, gridcast::Op::sum);
      if (!outcome || total[0] < 9 * world.size()) continue;
      if (dies) std::raise(SIGKILL);
      outcome = world.restore(state);
      if (outcome) timestep /= 2;
    }
    if (outcome) break;
    if (outcome.error() != gridcast::Error::restore_needed) return std::cerr << outcome << '\n', 1;
  }
  std::cout << "timestep " << timestep << ", sum " << total[0] << '\n';
}
