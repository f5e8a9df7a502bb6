// Saves a state of 48 MiB three times, restores it, and says how many states it has ever held.
#include <sys/resource.h>

#include <algorithm>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <numeric>

namespace {

double peak_bytes() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return 1024 * static_cast<double>(usage.ru_maxrss);
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  const double before = peak_bytes();
  std::vector<long> field((48 << 20) / sizeof(long) + world.rank());
  const gridcast::RankState state{{"field", field}};
  if (world.restore(state).error() != gridcast::Error::no_checkpoint) return 1;
  if (!world.start_over(state)) return 1;
  for (long step = 1; step <= 3; ++step) {
    std::iota(field.begin(), field.end(), step * world.size() + world.rank());
    if (!world.save(state)) return 1;
  }
  long next = field.front();
  std::ranges::fill(field, 0);
  const double states = (peak_bytes() - before) / static_cast<double>(field.size() * sizeof(long));
  if (!world.restore(state)) return 1;
  if (!std::ranges::all_of(field, [&](long cell) { return cell == next++; })) return 1;
  std::cout << "states " << states << std::endl;
}
