// Asks to stop at its next checkpoint. All ranks but the first then take a while to exit.
#include <csignal>
#include <cstdio>
#include <gridcast/gridcast.hpp>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  static const gridcast::Rank rank = world.rank();
  std::atexit([] {
    if (rank != 0) std::this_thread::sleep_for(std::chrono::milliseconds(1500));
    std::puts("tidied up");
  });
  if (rank == 0) std::raise(SIGUSR1);
  return world.save({}) ? 1 : 2;
}
