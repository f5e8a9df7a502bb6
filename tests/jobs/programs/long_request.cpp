// Sums 40 MB by a request, and exits with 0 if the result is exact.
#include <algorithm>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::vector<long> field(5'000'000, 1);
  std::cout << "begins" << std::endl;
  if (!world.start(world.typed(gridcast::Collective::allreduce, field, field)).wait()) return 1;
  return std::ranges::count(field, world.size()) == std::ssize(field) ? 0 : 1;
}
