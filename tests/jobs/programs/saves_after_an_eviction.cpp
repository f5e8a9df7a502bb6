// Rank 1 crashes once, and is restarted. Then it is evicted, and saves its state for some seconds
// while the others finish.
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  if (world.rank() == 1 && !world.rejoined()) return 3;
  while (!world.barrier() || std::ssize(world.members()) < world.size()) {
  }
  if (world.rank() != 1) return world.barrier() ? 1 : 0;
  world.abandon();
  std::this_thread::sleep_for(std::chrono::seconds(5));
  std::cout << "saved" << std::endl;
}
