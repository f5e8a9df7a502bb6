// faults_in_turn loose|stalling ROUND: a simulated torus runs barriers for 100 s, while a few
// nodes' faults take turns. Each round has another rhythm. Says who was evicted, and rank 0's
// longest wait.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

namespace {

constexpr Duration kLasts = 100s;

void repeat(sim::Simulation& simulation, Duration first, Duration period,
            const std::function<void()>& fault) {
  for (Duration wait = first; wait < kLasts; wait += period) simulation.after(wait, fault);
}

// Each link is cut for two thirds of the period, so one of a node's four works at every moment.
void loosen(sim::Simulation& simulation, const Map& map, Duration period) {
  Duration first = 1s;
  for (const NodeId node : {node_id(6), node_id(14), node_id(18)}) {
    for (const Direction direction : kDirections) {
      const Link link(node, map.across(node, direction).value());
      repeat(simulation, first, period, [&, link] { simulation.cut(link); });
      repeat(simulation, first + 2 * period / 3, period, [&, link] { simulation.heal(link); });
      first += period / 4;
    }
    first -= period - 500ms;
  }
}

// Four nodes stall for most of the period, each beside a member that keeps pausing harmlessly.
void stall(sim::Simulation& simulation, Duration period) {
  const auto pause_in_turn = [&](const std::vector<int>& nodes, Duration pause) {
    Duration first = 1s;
    for (const int node : nodes) {
      repeat(simulation, first, pause + 500ms,
             [&, node, pause] { simulation.pause(node_id(node), pause); });
      first += (pause + 500ms) / nodes.size();
    }
  };
  pause_in_turn({7, 11, 13, 23}, period - 500ms);
  pause_in_turn({6, 18}, 2s);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const Map map({5, 5});
  Time last_outcome = sim::kStart;
  Duration longest_wait{};
  sim::Simulation simulation({.first_map = map}, [&](sim::Process& process) {
    Communicator world = process.join();
    while (!needs_rejoin(world.barrier().error())) {
      if (world.rank() == 0) {
        longest_wait = std::max(longest_wait, process.now() - last_outcome);
        last_outcome = process.now();
      }
      process.sleep(300ms);
    }
    std::cout << "rank " << world.rank() << " was evicted\n";
  });
  const Duration period = 5s + std::stoi(arguments[2]) * 300ms;
  if (std::string_view(arguments[1]) == "loose") {
    loosen(simulation, map, period);
  } else {
    stall(simulation, period);
  }
  simulation.after(kLasts, [&] { simulation.stop(); });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  std::cout << "longest wait " << std::max(longest_wait, simulation.now() - last_outcome) / 1s
            << '\n';
}
