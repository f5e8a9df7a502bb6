// usage: cannot_tell MODE. Prints rank 0's outcome, or "hung".
//
//   other-name         Two ranks open subgroups of different names, with no deadline.
//   late MILLISECONDS  Links take that long, and the last rank misses a deadline of 50 ms by 10.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int /*count*/, char** arguments) {
  const bool is_late = std::string(arguments[1]) == "late";
  sim::Setup setup{.first_map = Map({1, is_late ? 6 : 2, false})};
  if (is_late) setup.speed.latency = std::chrono::milliseconds(std::stoi(arguments[2]));
  std::string said = "hung";
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator all = world.duplicate("all").communicator.value();
    process.sleep(sim::kStart + 10s - process.now() + (world.rank() == 5 ? 60ms : 0ms));
    if (is_late) all.set_deadline(50ms);
    const Outcome outcome =
        is_late ? all.barrier()
                : all.subgroup(std::to_string(world.rank()), std::array{0, 1}).outcome;
    if (world.rank() != 0) return;
    said = name(outcome.error());
    for (const Rank culprit : outcome.culprits()) said += " " + std::to_string(culprit);
  });
  (void)simulation.run();
  std::cout << said << '\n';
}
