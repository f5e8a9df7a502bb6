// A node of a 3x2 torus restarts, and 7 s later does so again, with two other nodes. Once all
// are back, one of its links is cut. It has others, so that should only delay. Says in which of 20
// timings a rank was evicted.
#include <iostream>

#include "sim/random.hpp"
#include "sim/simulation.hpp"

int main() {
  using namespace gridcast;
  using namespace std::chrono_literals;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const sim::Setup setup{.first_map = Map({3, 2, true}), .seed = seed, .jitter = 200us};
    sim::Simulation simulation(setup, [&](sim::Process& process) {
      Communicator world = process.join();
      while (!needs_rejoin(world.barrier().error())) process.sleep(100ms);
      std::cout << "timing " << seed << ": rank " << world.rank() << " was evicted\n";
    });
    sim::Random random(seed);
    simulation.after(2s, [&] { simulation.restart(node_id(4)); });
    for (const int node : {3, 4, 5}) {
      simulation.after(9s, [&, node] { simulation.kill(node_id(node)); });
      simulation.after(9s + random.up_to(20ms), [&, node] { simulation.restart(node_id(node)); });
    }
    simulation.after(10'300ms, [&] { simulation.cut({node_id(4), node_id(5)}); });
    simulation.after(25s, [&] { simulation.stop(); });
    if (const std::optional<std::string> complaint = simulation.run()) {
      std::cout << *complaint << '\n';
      return 2;
    }
  }
}
