// In a simulated ring of seven that lacks node 1, a survey waits for node 4, which is paused. Node
// 0 answers it from one process by way of node 6, and from the next by way of node 1. Says whether
// a collective then succeeds on all seven.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main() {
  bool ran_again = false;
  sim::Simulation simulation({.first_map = Map({1, 7})}, [&](sim::Process& process) {
    Communicator world = process.join();
    while (true) {
      const Outcome outcome = world.barrier();
      ran_again =
          ran_again || (process.incarnation() > 0 && outcome && outcome.members().size() == 7);
      process.sleep(100ms);
    }
  });
  const Link last_link(node_id(6), node_id(0));
  simulation.after(1s, [&] { simulation.kill(node_id(1)); });
  simulation.after(3s, [&] { simulation.pause(node_id(4), 1900ms); });
  simulation.after(3050ms, [&] { simulation.restart(node_id(0)); });
  simulation.after(4s, [&] {
    simulation.cut(last_link);
    simulation.restart(node_id(1));
    simulation.restart(node_id(0));
  });
  simulation.after(9s, [&] { simulation.heal(last_link); });
  simulation.after(30s, [&] { simulation.stop(); });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  std::cout << (ran_again ? "ran again" : "stood still") << '\n';
}
