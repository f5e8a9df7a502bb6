// One rank sleeps while the others miss thousands of deadlines. Its node must keep those failures
// for it, but not each by itself.
#include <malloc.h>

#include <iostream>

#include "sim/simulation.hpp"

int main() {
  using namespace std::chrono_literals;
  constexpr int kFailures = 4000;
  std::size_t halfway = 0;
  std::size_t at_the_end = 0;
  int named = 0;
  const gridcast::sim::Setup setup{.first_map = gridcast::Map({1, 3, false})};
  gridcast::sim::Simulation simulation(setup, [&](gridcast::sim::Process& process) {
    gridcast::Communicator world = process.join();
    world.set_deadline(1ms);
    while (world.rank() == 2 && at_the_end == 0) process.sleep(100ms);
    for (int call = 1; call <= kFailures; ++call) {
      const gridcast::Outcome outcome = world.barrier();
      named += !outcome && outcome.culprits() == std::vector{2} ? 1 : 0;
      if (world.rank() == 0 && call == kFailures / 2) halfway = ::mallinfo2().uordblks;
      if (world.rank() == 0 && call == kFailures) at_the_end = ::mallinfo2().uordblks;
    }
  });
  if (simulation.run() || named != 3 * kFailures) return 2;
  std::cout << "grew from " << halfway << " to " << at_the_end << '\n';
  return at_the_end < halfway + 16 * kFailures / 2 ? 0 : 1;
}
