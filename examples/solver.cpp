// Solves (5 - neighbours) x = 1 on one cell a rank, with a halo and a sum in each iteration. A
// batch makes them all one collective, which is redone if a node dies.
#include <array>
#include <cmath>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

// Jacobi's method. It stops at a failure, and leaves that for the batch to report.
void solve(gridcast::Communicator& world, double& x) {
  for (std::array change = {1.0}; change[0] > 1e-12;) {
    std::array sides = {x, x, x, x};
    if (!world.halo(sides, sides)) return;
    const double next = (1 + sides[0] + sides[1] + sides[2] + sides[3]) / 5;
    change[0] = std::abs(next - x);
    x = next;
    if (!world.allreduce(change, change, gridcast::Op::max)) return;
  }
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  double x = world.rank();
  for (;;) {
    double next = x;
    const gridcast::Outcome outcome = world.batch([&] { solve(world, next); });
    if (outcome) x = next;
    if (outcome) break;
    if (outcome.error() != gridcast::Error::membership_changed)
      return std::cerr << outcome << '\n', 1;
  }
  if (world.rank() == 0) std::cout << "x is " << x << '\n';
}
