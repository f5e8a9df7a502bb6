// Goes on summing while nodes die and come back.
//
//   gridcast run --grid 2x3 --restarts 9 -- build/examples/survive
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>
#include <vector>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::vector<double> mine(1000, world.rank() + 1);
  std::vector<double> total(1000);

  while (world.successes() < 100) {  // A rank that comes back begins where the others are.
    std::this_thread::sleep_for(std::chrono::milliseconds(100));  // The model's own work.
    gridcast::Outcome sum = world.allreduce(mine, total, gridcast::Op::sum);
    if (sum) continue;  // `total` is the sum over sum.members(), which may be fewer than all.
    std::cout << sum << std::endl;
    if (gridcast::needs_rejoin(sum.error())) {
      world = world.rejoin();
    } else if (sum.error() != gridcast::Error::membership_changed) {
      return 1;
    }
  }
  if (world.rank() == 0) std::cout << "finished with " << world.members().size() << " ranks\n";
}
