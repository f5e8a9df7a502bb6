// Runs barriers over whoever is alive. Rank 1 calls abort(7) once there is a file named "abort".
#include <cstdio>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::puts("joined");
  while (true) {
    if (gridcast::needs_rejoin(world.barrier().error())) world = world.rejoin();
    if (world.rank() == 1 && std::filesystem::exists("abort")) gridcast::abort(7);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}
