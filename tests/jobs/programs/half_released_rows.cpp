// usage: half_released_rows keeps|drops. A phase reopens its rows or else splits, and lets them go
// at its end. The last rank dies in it, once row 0 has gone on. The argument says what a rank does
// with its row if the phase fails.
#include <csignal>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

gridcast::Outcome phase(gridcast::Communicator& world, std::optional<gridcast::Communicator>& row) {
  row = world.reopen("rows");
  if (!row) {
    const gridcast::Split split = world.split_rows();
    row = split.communicator;
    if (!row) return split.outcome;
  }
  if (world.rank() == world.size() - 1 && !world.rejoined()) {
    while (!std::filesystem::exists("gone-on"))
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    std::raise(SIGKILL);
  }
  if (gridcast::Outcome outcome = row->barrier(); !outcome) return outcome;
  row.reset();
  gridcast::Request next = world.start({});
  if (world.rank() == 0) std::filesystem::create_directory("gone-on");
  return next.wait();
}

}  // namespace

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  for (std::optional<gridcast::Communicator> row;;) {
    gridcast::Outcome outcome = world.restore(state);
    if (outcome.error() == gridcast::Error::no_checkpoint) outcome = world.start_over(state);
    if (outcome) outcome = phase(world, row);
    if (std::string_view(arguments[1]) == "drops") row.reset();
    if (outcome.error() == gridcast::Error::restore_needed) continue;
    std::cout << name(outcome.error()) << " ends the phase" << std::endl;
    return outcome ? 0 : 1;
  }
}
