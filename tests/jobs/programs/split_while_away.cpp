// Only the last rank has a colour in a split, and then dies. The others make a namesake that keeps
// its place. Once restarted, it says which one it reopens. The argument only varies their ids.
#include <csignal>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;

void meet(gridcast::Communicator& world) {
  for (;; std::this_thread::sleep_for(10ms)) {
    const gridcast::Outcome outcome = world.barrier();
    if (outcome && std::ssize(outcome.members()) == world.size()) return;
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const bool is_restarted = std::filesystem::exists("died");
  while (is_restarted && !std::filesystem::exists("split")) std::this_thread::sleep_for(10ms);
  gridcast::Communicator world = gridcast::join();
  if (is_restarted) {
    std::cout << "it reopened " << world.reopen("work").value().size() << " ranks" << std::endl;
    meet(world);
    return 0;
  }
  for (int left = std::stoi(argv[1]); left > 0; --left) meet(world);
  const bool is_last = world.rank() == world.size() - 1;
  const gridcast::Split older = world.split("work", is_last ? 0 : -1);
  meet(world);
  if (is_last) {
    std::ofstream("died").close();
    std::raise(SIGKILL);
  }
  while (world.barrier()) {
  }
  const gridcast::Split later = world.duplicate("work");
  if (!older.outcome || !later.outcome) return 2;
  std::ofstream("split").close();
  meet(world);
}
