// Each node's ranks sum among themselves until the file `stop` exists. They do so little between
// calls that they meet in shared memory even on a busy host. The grid has one row.
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <vector>

#include "script.hpp"

namespace {

constexpr std::size_t kLongest = 16'000;

double term(int rank, std::size_t at) { return 1.0 / double(1 + audit::mix(at + rank) % 1000); }

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  gridcast::Communicator node =
      (world.rejoined() ? world.reopen("columns") : world.split_columns().communicator).value();
  std::vector<double> mine(2 * kLongest), due(mine.size()), got(kLongest + 1);
  for (std::size_t at = 0; at < mine.size(); ++at) {
    mine[at] = term(node.rank(), at);
    for (int rank = 0; rank < node.size(); ++rank) due[at] += term(rank, at);
  }
  int met = 0, sums = 0;
  for (std::array<int, 1> stops{}; stops[0] == 0;) {
    audit::Dice dice(node.next_sequence());
    const std::size_t first = dice.below(kLongest);
    const std::size_t count = 1'100 + dice.below(dice.one_in(4) ? kLongest - 1'100 : 1'000);
    got[count] = -1;
    const gridcast::Outcome outcome = node.allreduce(
        std::span(mine).subspan(first, count), std::span(got).first(count), gridcast::Op::sum);
    if (!outcome) continue;
    const bool is_exact =
        std::ranges::equal(std::span(got).first(count), std::span(due).subspan(first, count));
    if (!is_exact || got[count] != -1) std::puts("WRONG");
    if (outcome.algorithm() == "shared-memory" && ++met % 100 == 0) std::puts("met 100 times");
    if (++sums % 100 != 0) continue;
    (void)std::fflush(stdout);
    stops[0] = access("stop", F_OK) == 0 ? 1 : 0;
    if (!node.allreduce(stops, stops, gridcast::Op::max)) stops[0] = 0;
  }
  std::printf("made %d sums\n", sums);
  while (world.barrier().error() == gridcast::Error::membership_changed) {
  }
}
