// A loop with a last sum after the last save. Each rank then waits while the file `hold-RANK`
// exists, prints its result, and finishes. The argument changes that:
//
//   unsaved     The last save is many steps before the end.
//   greets      Each restore is followed by a sum of the same form as the last.
//   unfinished  Likewise, and the rank leaves without finishing.
//   leaves      There is no last sum, and the rank leaves without finishing.
#include <unistd.h>

#include <array>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

using gridcast::Error;

gridcast::Outcome sum(gridcast::Communicator& world, std::int64_t own, std::int64_t& total) {
  return world.allreduce(std::span(&own, 1), std::span(&total, 1), gridcast::Op::sum);
}

gridcast::Outcome compute(gridcast::Communicator& world, std::string_view mode,
                          std::int64_t& total) {
  std::int64_t step = 0;
  std::int64_t cell = world.rank();
  const gridcast::RankState state{{"step", step}, {"cell", cell}};
  gridcast::Outcome outcome = world.restore(state);
  if (outcome.error() == Error::no_checkpoint) outcome = world.start_over(state);
  if (outcome && (mode == "greets" || mode == "unfinished")) {
    outcome = sum(world, 1, total);
    if (outcome) std::cout << "counts " << total << " ranks" << std::endl;
  }
  while (outcome && step < 20) {
    outcome = sum(world, cell, total);
    cell = (cell + total) % 1000;
    if (outcome && ++step % 10 == 0 && mode != "unsaved") outcome = world.save(state);
  }
  if (outcome) outcome = world.flush();
  return outcome && mode != "leaves" ? sum(world, cell * cell, total) : outcome;
}

void report(gridcast::Rank rank, std::int64_t total) {
  std::cout << "has made its last call in process " << ::getpid() << std::endl;
  const std::string hold = "hold-" + std::to_string(rank);
  while (::access(hold.c_str(), F_OK) == 0) ::usleep(10'000);
  std::cout << "has the result " << total << std::endl;
}

}  // namespace

int main(int count, char** words) {
  const std::string_view mode = count > 1 ? words[1] : "";
  gridcast::Communicator world = gridcast::join();
  std::int64_t total = 0;
  for (;;) {
    gridcast::Outcome outcome = compute(world, mode, total);
    if (outcome) report(world.rank(), total);
    if (outcome && mode != "unfinished" && mode != "leaves") outcome = world.finish();
    if (outcome) return 0;
    if (outcome.error() != Error::restore_needed) return std::cerr << outcome << '\n', 1;
  }
}
