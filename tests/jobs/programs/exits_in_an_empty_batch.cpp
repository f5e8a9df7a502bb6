// Rank 1 exits inside a batch, before its first call.
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  gridcast::Communicator world = gridcast::join();
  const gridcast::Outcome outcome = world.batch([&] {
    if (world.rank() == 1) std::exit(0);
    (void)world.barrier();
  });
  std::cout << name(outcome.error()) << ": " << outcome.reason() << '\n';
}
