// usage: unnoticed_mistakes tables|captures|exit. On 1x2, rank 1 says what a sum of ones gives.
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

struct Field {
  // As when its memory is freed and used again, and the rest of the exit takes a while.
  ~Field() {
    std::ranges::fill(values, 666);
    const std::ofstream note("destroyed");
    while (::access("answered", F_OK) != 0) ::usleep(1000);
  }
  std::vector<long> values = std::vector<long>(1 << 20, 1);
};

gridcast::Outcome sum_with_own_table(gridcast::Communicator& world, std::vector<long>& total) {
  const auto capped = [](long left, long right, long cap) { return std::min(left + right, cap); };
  return world.allreduce(total, total, gridcast::custom<long>(capped, 1L + world.rank()));
}

gridcast::Outcome sum_with_own_capture(gridcast::Communicator& world, std::vector<long>& total) {
  const long cap = 1L + world.rank();
  const auto capped = [&cap](long left, long right) { return std::min(left + right, cap); };
  return world.allreduce(total, total, gridcast::custom<long>(capped).borrowing());
}

// Rank 0 exits on SIGUSR1, while it waits for rank 1.
gridcast::Outcome sum_beside_an_exit(gridcast::Communicator& world, std::vector<long>& total) {
  thread_local const Field field;
  std::signal(SIGUSR1, [](int /*signal*/) { std::exit(1); });  // NOLINT(bugprone-signal-handler)
  if (world.rank() == 1) {
    while (::access("destroyed", F_OK) != 0) ::usleep(1000);
  }
  return world.allreduce(field.values, total, gridcast::Op::sum);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  std::vector<long> total(1 << 20, 1);
  const std::string_view which = arguments[1];
  const auto sum = which == "exit"     ? sum_beside_an_exit
                   : which == "tables" ? sum_with_own_table
                                       : sum_with_own_capture;
  const gridcast::Outcome outcome = sum(world, total);
  const auto [least, most] = std::ranges::minmax(total);
  std::cout << "got " << name(outcome.error()) << ", from " << least << " to " << most << std::endl;
  const std::ofstream note("answered");
}
