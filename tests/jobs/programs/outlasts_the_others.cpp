// All ranks save and end without finish(), but rank 0 goes on until the file `end` exists.
// While the file `set-up` exists, no process restores.
#include <unistd.h>

#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main() {
  gridcast::Communicator world = gridcast::join();
  while (std::filesystem::exists("set-up")) usleep(10'000);
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  gridcast::Outcome outcome = world.restore(state);
  if (outcome.error() == gridcast::Error::no_checkpoint) outcome = world.start_over(state);
  if (outcome) outcome = world.save(state);
  while (outcome && world.rank() == 0 && !std::filesystem::exists("end")) usleep(10'000);
  std::cout << (outcome ? "has finished" : outcome.message()) << '\n' << std::flush;
  return outcome ? 0 : 1;
}
