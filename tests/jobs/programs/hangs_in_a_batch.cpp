// Rank 1 hangs between two calls of a batch.
#include <unistd.h>

#include <array>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::array<double, 8> cells{};
  const gridcast::Outcome outcome = world.batch([&] {
    if (!world.allreduce(std::span(cells), std::span(cells), gridcast::Op::sum)) return;
    std::cout << "has made its first call" << std::endl;
    while (world.rank() == 1) ::pause();
    std::cout << world.allreduce(std::span(cells), std::span(cells), gridcast::Op::sum);
  });
  return outcome ? 0 : 1;
}
