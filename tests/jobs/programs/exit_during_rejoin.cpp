// Rank 3 ends its incarnation, and exits with 0 while another of its threads is in rejoin(). Rank 0
// holds a barrier open meanwhile, for which the admission waits.
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

using namespace std::chrono_literals;

void await(const char* file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(5ms);
}

int main() {
  gridcast::Communicator world = gridcast::join();
  if (!world.barrier()) return 2;
  if (world.rank() == 3) {
    world.abandon();
    await("open");
    std::thread([&] {
      try {
        static const auto* const again = new gridcast::Communicator(world.rejoin());
        (void)again;
      } catch (const gridcast::JoinError&) {
      }
    }).detach();
    std::this_thread::sleep_for(500ms);
    std::ofstream{"exiting"};
    std::exit(0);
  }
  if (world.barrier().error() != gridcast::Error::membership_changed) return 2;
  if (world.rank() == 0) {
    std::this_thread::sleep_for(200ms);
    std::ofstream{"open"};
    await("exiting");
    std::this_thread::sleep_for(500ms);
  }
  for (int step = 0; step < 50; ++step) {
    if (gridcast::needs_rejoin(world.barrier().error())) return 2;
    std::this_thread::sleep_for(10ms);
  }
  std::cout << "done" << std::endl;
}
