// In each of twelve rounds, a node's two ranks split off a communicator, make short sums on it and
// destroy it. Rank 0 says whether any of those sums went through shared memory.
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  gridcast::Communicator world = gridcast::join();
  const std::vector<long> one{1};
  std::vector<long> total{0};
  for (int round = 1; round <= 12; ++round) {
    gridcast::Communicator node = world.split("node", world.rank() / 2).communicator.value();
    bool has_met = false;  // Both ranks get the same algorithm, and so stop together.
    for (int turn = 0; turn < 1000 && !has_met; ++turn) {
      const gridcast::Outcome sum = node.allreduce(one, total, gridcast::Op::sum);
      if (!sum || total[0] != 2) return 1;
      has_met = sum.algorithm() == "shared-memory";
    }
    if (world.rank() == 0) std::cout << "round " << round << (has_met ? " met\n" : " did not\n");
  }
}
