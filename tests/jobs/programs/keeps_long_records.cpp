// A replayable timestep of long calls, after which rank 1 dies once the file `go` exists.
// usage: keeps_long_records broadcast|alltoall CALLS MEGABYTES
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <string>
#include <vector>

int main(int /*count*/, char** words) {
  const bool broadcasts = std::string(words[1]) == "broadcast";
  const int calls = std::stoi(words[2]);
  gridcast::Communicator world = gridcast::join();
  std::vector<int> field(std::stoul(words[3]) * 250'000);
  std::vector<int> blocks(broadcasts ? 0 : field.size());
  int total = 0;
  const auto state = [&] { return gridcast::RankState{{"total", total}}; };
  const auto work = [&] {
    if (total > 0) return gridcast::Outcome();
    gridcast::Outcome outcome = world.begin_timestep(state(), gridcast::replayable);
    for (int call = 1; outcome && call <= calls; ++call) {
      std::ranges::fill(field, broadcasts && world.rank() != 0 ? 0 : call);
      outcome = broadcasts ? world.broadcast(field, 0) : world.alltoall(field, blocks);
      total += broadcasts ? field.back() : blocks.front();
    }
    if (!outcome) return outcome;
    std::cout << "process " + std::to_string(getpid()) + " waits\n" << std::flush;
    while (!std::filesystem::exists("go")) usleep(10'000);
    if (world.rank() == 1 && !world.rejoined()) std::raise(SIGKILL);
    return world.save(state());
  };
  if (!world.survive(
          state, [] {}, work))
    return 1;
  std::cout << "total " + std::to_string(total) + "\n";
}
