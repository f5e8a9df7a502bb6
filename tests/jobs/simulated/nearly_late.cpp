// On a ring of slow links, each rank in turn misses a deadline of 200 ms by 5, while the opposite
// one calls with 30 to spare. Says so whenever that one is blamed.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main() {
  constexpr int kRanks = 8;
  sim::Setup setup{.first_map = Map({1, kRanks, true})};
  setup.speed.latency = 20ms;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    world.set_deadline(200ms);
    for (Rank late = 0; late < kRanks; ++late) {
      const Rank punctual = (late + kRanks / 2) % kRanks;
      process.sleep(sim::kStart + 10s + late * 5s - process.now());
      if (world.rank() == late) process.sleep(205ms);
      if (world.rank() == punctual) process.sleep(170ms);
      const Outcome outcome = world.barrier();
      if (world.rank() == 0 && outcome.culprits() == std::vector{punctual})
        std::cout << "punctual rank " << punctual << " is blamed for rank " << late << '\n';
    }
  });
  return simulation.run() ? 2 : 0;
}
