// Two ranks open and close thousands of subgroups. Prints by how many bytes the memory in use grows
// for each, on a node.
#include <malloc.h>

#include <iostream>

#include "sim/simulation.hpp"

int main() {
  constexpr int kSubgroups = 4000;
  std::size_t halfway = 0;
  std::size_t at_the_end = 0;
  const gridcast::sim::Setup setup{.first_map = gridcast::Map({1, 2, false})};
  gridcast::sim::Simulation simulation(setup, [&](gridcast::sim::Process& process) {
    gridcast::Communicator world = process.join();
    gridcast::Communicator parent = world.duplicate("parent").communicator.value();
    const std::vector<gridcast::Rank> both = {0, 1};
    for (int made = 1; made <= kSubgroups; ++made) {
      const gridcast::Outcome opened = parent.subgroup(std::to_string(made), both).outcome;
      if (!opened || !parent.barrier())
        throw std::runtime_error("a call failed: " + opened.message());
      if (world.rank() == 0 && made == kSubgroups / 2) halfway = ::mallinfo2().uordblks;
      if (world.rank() == 0 && made == kSubgroups) at_the_end = ::mallinfo2().uordblks;
    }
  });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  std::cout << (std::max(at_the_end, halfway) - halfway) / (kSubgroups / 2) / 2 << '\n';
}
