// behind_a_failing_node AWAY: node 7 of a simulated line of nine keeps being killed, and is back
// after AWAY ms. Node 8 has no other way to the rest. Node 1 keeps pausing harmlessly, which draws
// each recovery out. Says who was evicted.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int /*count*/, char** arguments) {
  constexpr Duration kLasts = 30s;
  const Duration away = std::stoi(arguments[1]) * 1ms;
  sim::Simulation simulation({.first_map = Map({1, 9, false})}, [&](sim::Process& process) {
    Communicator world = process.join();
    while (!needs_rejoin(world.barrier().error())) process.sleep(200ms);
    std::cout << "rank " << world.rank() << " was evicted\n";
  });
  for (Duration wait = 1s; wait < kLasts; wait += away + 300ms) {
    simulation.after(wait, [&] { simulation.kill(node_id(7)); });
    simulation.after(wait + away, [&] { simulation.restart(node_id(7)); });
  }
  for (Duration wait = 1200ms; wait < kLasts; wait += 1300ms) {
    simulation.after(wait, [&] { simulation.pause(node_id(1), 1s); });
  }
  simulation.after(2 * kLasts, [&] { simulation.stop(); });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
}
