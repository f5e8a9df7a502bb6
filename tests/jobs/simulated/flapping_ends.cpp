// flapping_ends LAG_MS: the first and last links of a simulated line are each cut for 1.4 s in
// every 2, the last so much later. Says whether a scatter from one end gets an outcome in a minute.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int /*count*/, char** arguments) {
  const std::chrono::milliseconds lag(std::stoi(arguments[1]));
  bool has_outcome = false;
  const sim::Setup setup{.first_map = Map({1, 7, false}),
                         .algorithms = {{Collective::scatter, "direct"}}};
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(5s);
    std::vector<int> mine(100);
    const std::vector<int> blocks(world.rank() == 0 ? world.size() * mine.size() : 0);
    static_cast<void>(world.scatter(std::span(blocks), std::span(mine), 0));
    has_outcome = true;
  });
  const auto flap = [&](Link link, Duration first) {
    for (Duration wait = first; wait < 70s; wait += 2s) {
      simulation.after(wait, [&, link] { simulation.cut(link); });
      simulation.after(wait + 1400ms, [&, link] { simulation.heal(link); });
    }
  };
  flap({node_id(0), node_id(1)}, 1s);
  flap({node_id(5), node_id(6)}, 1s + lag);
  simulation.after(65s, [&] { simulation.stop(); });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  std::cout << (has_outcome ? "got an outcome" : "stood still") << '\n';
}
