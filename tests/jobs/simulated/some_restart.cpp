// some_restart COUNT: that many nodes of a simulated 2x4 torus restart at once. Says whether a
// collective then succeeds on all eight.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int /*count*/, char** arguments) {
  const int restarted = std::stoi(arguments[1]);
  bool ran_again = false;
  sim::Simulation simulation({.first_map = Map({2, 4})}, [&](sim::Process& process) {
    Communicator world = process.join();
    while (true) {
      const Outcome outcome = world.barrier();
      ran_again =
          ran_again || (process.incarnation() > 0 && outcome && outcome.members().size() == 8);
      process.sleep(100ms);
    }
  });
  simulation.after(1s, [&] {
    for (int node = 8 - restarted; node < 8; ++node) simulation.restart(node_id(node));
  });
  simulation.after(60s, [&] { simulation.stop(); });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  std::cout << (ran_again ? "ran again" : "stood still") << '\n';
}
