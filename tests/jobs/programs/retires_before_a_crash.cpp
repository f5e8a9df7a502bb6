// Rank 1 is evicted, and exits with 0. Once the file `crash` exists, rank 2 crashes. The job ends
// when that rank is back.
#include <algorithm>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  if (world.rejoined()) std::cout << "is back" << std::endl;
  if (!world.rejoined() && !world.barrier()) return 2;
  if (world.rank() == 1) {
    world.abandon();
    std::cout << "retires" << std::endl;
    return 0;
  }
  if (world.rank() == 2 && !world.rejoined()) {
    while (!std::filesystem::exists("crash")) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return 3;
  }
  while (!world.barrier() || std::ranges::count(world.members(), 2) == 0) {
  }
}
