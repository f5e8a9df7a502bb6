// Sums until there is a file named "enough". Says "whole" at the first success on all ranks, and
// "whole again" at each that follows a change of members.
#include <array>
#include <cstdio>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <thread>

int main() try {
  gridcast::Communicator world = gridcast::join();
  const char* news = world.rejoined() ? "whole again" : "whole";
  while (true) {
    std::array<int, 1> enough{std::filesystem::exists("enough") ? 1 : 0};
    const gridcast::Outcome sum = world.allreduce(enough, enough, gridcast::Op::sum);
    if (gridcast::needs_rejoin(sum.error())) return 3;
    if (!sum) news = "whole again";
    if (sum && std::ssize(sum.members()) == world.size()) {
      if (news != nullptr) std::puts(news);
      news = nullptr;
      std::fflush(stdout);
      if (enough[0] > 0) return 0;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
} catch (const gridcast::JoinError& error) {
  std::puts(error.what());
  return 4;
}
