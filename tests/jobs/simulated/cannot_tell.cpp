// usage: cannot_tell MILLISECONDS. Links take that long, and the last rank misses a deadline of 50
// ms by 10. Prints rank 0's outcome, or "hung".
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int /*count*/, char** arguments) {
  sim::Setup setup{.first_map = Map({1, 6, false})};
  setup.speed.latency = std::chrono::milliseconds(std::stoi(arguments[1]));
  std::string said = "hung";
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator all = world.duplicate("all").communicator.value();
    process.sleep(sim::kStart + 10s - process.now() + (world.rank() == 5 ? 60ms : 0ms));
    all.set_deadline(50ms);
    const Outcome outcome = all.barrier();
    if (world.rank() != 0) return;
    said = name(outcome.error());
    for (const Rank culprit : outcome.culprits()) said += " " + std::to_string(culprit);
  });
  (void)simulation.run();
  std::cout << said << '\n';
}
