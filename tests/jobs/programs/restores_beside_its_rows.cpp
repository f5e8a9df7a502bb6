// Follows the manual's loop for checkpoints, for ever. With an argument, it first splits the world
// into rows. Each process says its id, and rank 0 says when a restore has ended.
#include <unistd.h>

#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

using namespace std::chrono_literals;
using gridcast::Error;

int main(int argc, char** /*argv*/) {
  std::cout << "process " << ::getpid() << '.' << std::endl;
  gridcast::Communicator world = gridcast::join();
  std::optional<gridcast::Communicator> rows;
  if (argc > 1) rows = world.rejoined() ? world.reopen("rows") : world.split_rows().communicator;
  std::int64_t step = 0;
  const gridcast::RankState state{{"step", step}};
  for (;;) {
    gridcast::Outcome outcome = world.restore(state);
    if (outcome.error() == Error::no_checkpoint) outcome = world.start_over(state);
    if (outcome && world.rank() == 0) std::cout << "restored" << std::endl;
    while (outcome) {
      std::this_thread::sleep_for(20ms);
      outcome = world.barrier();
    }
    if (outcome.error() != Error::restore_needed) return std::cout << outcome << '\n', 1;
  }
}
