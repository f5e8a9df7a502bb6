// A real port sends 10 kB/s or less. It loses nothing and never stops, so its node must stay.
#include <iostream>
#include <vector>

#include "sim/simulation.hpp"

int main() {
  using namespace gridcast;
  using namespace std::chrono_literals;
  const auto program = [](sim::Process& process) {
    Communicator world = process.join();
    std::vector<double> forcing(60'000);
    std::vector<double> field(30'000);
    if (!world.broadcast(std::span(forcing), 0)) return;
    if (!world.allreduce(std::span(field), std::span(field), Op::sum)) return;
  };
  bool is_left_out = false;
  // Whether a link starves for long enough depends on the packets' order, so several are tried.
  for (const double share : {0.002, 0.001, 0.0005}) {
    sim::Simulation simulation({.first_map = Map({3, 3}),
                                .emulated = false,
                                .speed = {.bytes_per_second = 5e6},
                                .merges_wake_ups = true,
                                .patience = 2000s},
                               program);
    simulation.observe([&](NodeId /*node*/, const Event& event) {
      if (event.kind != EventKind::installed || event.number == 9) return;
      is_left_out = true;
      simulation.stop();
    });
    simulation.after(50ms, [&] { simulation.slow_port(NodeId{2}, 1, share); });
    const std::optional<std::string> complaint = simulation.run();
    if (is_left_out) break;
    if (!complaint) continue;
    std::cout << *complaint << '\n';
    return 1;
  }
  std::cout << (is_left_out ? "a node was left out\n" : "all nodes stayed\n");
}
