// Prints through a buffer of std::cout's own, which only the C++ library's clean-up flushes.
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  std::ios::sync_with_stdio(false);
  gridcast::Communicator world = gridcast::join();
  if (!world.barrier()) return 1;
  std::cout << "the result of rank " << world.rank() << '\n';
}
