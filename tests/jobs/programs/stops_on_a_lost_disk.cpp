// Loses its checkpoints' folder, and asks to stop at its next save. It prints what stands then.
#include <csignal>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  gridcast::Communicator world = gridcast::join();
  int step = 1;
  const gridcast::RankState state{{"step", step}};
  if (world.restore(state) || !world.start_over(state) || !world.flush()) return 1;
  if (world.rank() == 0) {
    std::filesystem::rename("saved", "away");
    std::ofstream("saved") << "no folder";
    std::raise(SIGUSR1);
  }
  step = 2;
  const int confirmed = world.save(state) ? 2 : 1;
  step = 3;
  std::cout << "the next save: " << world.save(state) << std::endl;
  if (!world.restore(state)) return 1;
  std::cout << "confirmed " << confirmed << ", restored " << step << std::endl;
}
