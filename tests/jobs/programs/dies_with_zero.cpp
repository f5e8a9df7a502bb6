// Rank 4 dies once, by exit(0) with a call open, or by _exit(0) if there is an argument. Once it is
// back, rank 7 crashes once. The job ends when that one is back too.
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <thread>

int main(int count, char** /*arguments*/) {
  gridcast::Communicator world = gridcast::join();
  if (world.rank() == 4 && !world.rejoined()) {
    const gridcast::Request never_matched = world.start({});
    if (count > 1) ::_exit(0);
    std::exit(0);
  }
  // Until then nobody calls, so that its call stays open.
  while (!std::filesystem::exists("died")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    const std::array<int, 1> is_back{world.rejoined() ? 1 : 0};
    std::array<int, 1> back{};
    if (!world.allreduce(is_back, back, gridcast::Op::sum)) continue;
    if (back[0] == 1 && world.rank() == 7 && !world.rejoined()) std::raise(SIGKILL);
    if (back[0] == 2) break;
  }
  std::puts("both are back");
}
