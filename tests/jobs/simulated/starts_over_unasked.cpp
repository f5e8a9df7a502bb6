// A rank and its copy are lost. All restore before any call has told them, and again if that fails.
// They hear of the death from further calls too, and start over. Each prints the errors of these
// steps, and of its next call.
#include <iostream>

#include "sim/simulation.hpp"

int main() {
  using namespace gridcast;
  using namespace std::chrono_literals;
  const sim::Setup setup{.first_map = Map({3, 3}), .keeps_checkpoints = true};
  sim::Simulation simulation(setup, [](sim::Process& process) {
    Communicator world = process.join();
    int value = world.rank() + 100;
    const RankState state{{"value", value}};
    const auto rows = world.rejoined() ? world.reopen("rows") : world.split_rows().communicator;
    if (!world.rejoined() && !world.save(state)) return;
    value = -1;
    process.sleep(2s);
    if (!world.rejoined() && world.restore(state).error() != Error::restore_needed) return;
    const Outcome lost = world.restore(state);
    if (lost.culprits().size() != 1 || lost.culprits().front() != 0 || value != -1) return;
    std::string errors(name(lost.error()));
    for (int tries = 0; tries < world.rank(); ++tries) {
      if (world.barrier().error() != Error::restore_needed) return;
    }
    value = 7;
    errors.append(" ").append(name(world.start_over(state).error()));
    value = 8;
    errors.append(" ").append(name(world.barrier().error()));
    if (!world.restore(state) || value != 7) return;
    std::cout << errors << '\n';
  });
  for (const std::size_t node : {0, 4})
    simulation.after(1s, [&, node] { simulation.restart(node_id(node)); });
  return simulation.run() ? 1 : 0;
}
