// behind_a_failing_node AWAY [PAUSE [both]]: node 7 of a simulated line of nine keeps being killed,
// and is back after AWAY ms. Node 8 has no other way to the rest. Node 1 keeps pausing harmlessly,
// first at PAUSE ms, which draws each recovery out. Says who was evicted, and rank 0's longest wait
// in seconds. With `both`, node 6 keeps pausing too, and all that goes on for longer.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int count, char** arguments) {
  const bool both = count > 3;
  const Duration lasts = both ? 90s : 30s;
  const Duration away = std::stoi(arguments[1]) * 1ms;
  const Duration first_pause = count > 2 ? std::stoi(arguments[2]) * 1ms : 1200ms;
  Duration longest_wait{};
  sim::Simulation simulation({.first_map = Map({1, 9, false})}, [&](sim::Process& process) {
    Communicator world = process.join();
    for (Time called = process.now(); !needs_rejoin(world.barrier().error());
         called = process.now()) {
      if (world.rank() == 0) longest_wait = std::max(longest_wait, process.now() - called);
      process.sleep(200ms);
    }
    std::cout << "rank " << world.rank() << " was evicted\n";
  });
  for (Duration wait = 1s; wait < lasts; wait += away + 300ms) {
    simulation.after(wait, [&] { simulation.kill(node_id(7)); });
    simulation.after(wait + away, [&] { simulation.restart(node_id(7)); });
  }
  for (Duration wait = first_pause; wait < lasts; wait += 1300ms) {
    simulation.after(wait, [&] { simulation.pause(node_id(1), 1s); });
    if (both) simulation.after(wait + 650ms, [&] { simulation.pause(node_id(6), 1s); });
  }
  simulation.after(2 * lasts, [&] { simulation.stop(); });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  std::cout << longest_wait / 1s << '\n';
}
