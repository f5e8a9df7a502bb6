// The loop of docs/checkpoints.md. Step 1 is saved, and step 2 lasts until there is a file named
// "enough". It says each time how it began.
#include <chrono>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::cout << (world.rejoined() ? "is back" : "began") << std::endl;
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  for (;;) {
    gridcast::Outcome outcome = world.restore(state);
    if (outcome) std::cout << "restored step " << step << std::endl;
    if (outcome.error() == gridcast::Error::no_checkpoint) {
      std::cout << "starts over with " << outcome.culprits().size() << " culprits: " << outcome
                << std::endl;
      step = 0;
      outcome = world.start_over(state);
    }
    if (outcome && step == 0) {
      step = 1;
      outcome = world.save(state);
      if (outcome) outcome = world.flush();
      if (outcome) std::cout << "saved" << std::endl;
    }
    while (outcome && !std::filesystem::exists("enough"))
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    if (outcome) outcome = world.save(state);
    if (outcome) return 0;
    if (outcome.error() != gridcast::Error::restore_needed)
      return std::cout << outcome << std::endl, 1;
  }
}
