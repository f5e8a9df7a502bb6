// usage: goes_back VICTIM [one-place]
// A model that has become unstable goes back to its checkpoint, and halves
// its timestep. The rank VICTIM dies just before that. Each rank prints its last timestep and sum.
// With one place to restore at, the victim dies once a file says that all are about to go back.
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int count, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  const bool dies = world.rank() == std::stoi(arguments[1]) && !world.rejoined();
  const bool has_one_place = count > 2;
  int step = 0;
  double timestep = 1;
  std::array<double, 1> height{};
  std::array<double, 1> total{};
  const gridcast::RankState state{{"step", step}, {"timestep", timestep}, {"height", height}};
  for (;;) {
    gridcast::Outcome outcome = world.restore(state);
    if (outcome && has_one_place) timestep /= 2;
    if (outcome.error() == gridcast::Error::no_checkpoint) outcome = world.start_over(state);
    while (outcome && step < 10) {
      ++step;
      height[0] += timestep;
      outcome = world.allreduce(height, total, gridcast::Op::sum);
      if (!outcome || total[0] < 9 * world.size()) continue;
      std::cout << "unstable" << std::endl;
      while (has_one_place && !std::filesystem::exists("go")) ::usleep(10000);
      if (dies) std::raise(SIGKILL);
      if (has_one_place) break;
      outcome = world.restore(state);
      if (outcome) timestep /= 2;
    }
    if (outcome && step == 10) break;
    if (outcome) continue;
    if (outcome.error() != gridcast::Error::restore_needed) return std::cerr << outcome << '\n', 1;
    std::cout << "rank " << world.rank() << " is sent back from step " << step << std::endl;
  }
  std::cout << "timestep " << timestep << ", sum " << total[0] << '\n';
}
