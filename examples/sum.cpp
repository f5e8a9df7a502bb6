// gridcast run --grid 2x3 -- build/examples/sum_cpp
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <vector>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::vector<double> mine(1000, world.rank() + 1);
  std::vector<double> total(1000);

  gridcast::Outcome sum = world.allreduce(mine, total, gridcast::Op::sum);
  if (!sum) {
    std::cerr << sum << '\n';  // Every live rank is here, with the same failure.
    return 1;
  }
  if (world.rank() == 0) std::cout << sum.members().size() << " ranks sum to " << total[0] << '\n';
}
