// usage: restores_when_told [BYTES]. The loop of docs/checkpoints.md, with a state of that size. No
// restore begins while the file `no-restores` exists, and no save once rank 0 has seen `no-saves`.
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

using namespace std::chrono_literals;

namespace {

void wait_while_exists(const char* file) {
  if (std::filesystem::exists(file)) std::cout << "sees " << file << std::endl;
  while (std::filesystem::exists(file)) std::this_thread::sleep_for(10ms);
}

}  // namespace

int main(int count, char** arguments) {
  using gridcast::Error;
  gridcast::Communicator world = gridcast::join();
  std::vector<char> field(count > 1 ? std::stoul(arguments[1]) : 1, 1);
  const gridcast::RankState state{{"field", field}};
  for (;;) {
    wait_while_exists("no-restores");
    gridcast::Outcome outcome = world.restore(state);
    if (world.rank() == 0) std::cout << "restore gave " << name(outcome.error()) << std::endl;
    if (outcome.error() == Error::no_checkpoint) outcome = world.start_over(state);
    for (; outcome; std::this_thread::sleep_for(50ms)) {
      if (world.rank() == 0) wait_while_exists("no-saves");
      outcome = world.barrier();
      if (outcome) outcome = world.save(state);
      if (outcome && world.rank() == 0) std::cout << "has saved" << std::endl;
    }
    if (world.rank() == 0) std::cout << outcome << std::endl;
    if (outcome.error() != Error::restore_needed) return 1;
  }
}
