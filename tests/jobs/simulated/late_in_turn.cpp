// One rank sleeps while the others miss thousands of deadlines, and another is late for every
// second of them too. Prints by how many bytes the memory in use grows for each.
#include <malloc.h>

#include <iostream>

#include "sim/simulation.hpp"

int main() {
  using namespace std::chrono_literals;
  constexpr int kFailures = 4000;
  std::size_t halfway = 0;
  std::size_t at_the_end = 0;
  int seen_by_rank_0 = 0;
  int named_both = 0;
  const gridcast::sim::Setup setup{.first_map = gridcast::Map({1, 3, false})};
  gridcast::sim::Simulation simulation(setup, [&](gridcast::sim::Process& process) {
    gridcast::Communicator world = process.join();
    world.set_deadline(1ms);
    while (world.rank() == 2 && at_the_end == 0) process.sleep(100ms);
    for (int call = 1; call <= kFailures; ++call) {
      while (world.rank() == 1 && call % 2 == 0 && seen_by_rank_0 < call) process.sleep(100us);
      const gridcast::Outcome outcome = world.barrier();
      if (world.rank() != 0) continue;
      seen_by_rank_0 = call;
      named_both += !outcome && outcome.culprits().size() == 2 ? 1 : 0;
      if (call == kFailures / 2) halfway = ::mallinfo2().uordblks;
      if (call == kFailures) at_the_end = ::mallinfo2().uordblks;
    }
  });
  if (simulation.run() || named_both != kFailures / 2) return 2;
  std::cout << (std::max(at_the_end, halfway) - halfway) / (kFailures / 2) << '\n';
}
