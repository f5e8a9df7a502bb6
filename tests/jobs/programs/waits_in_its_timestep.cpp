// Timesteps that each save. While the file `compute` exists, ranks compute without a call, and
// while `set-up-N` does, process N does not restore. It ends once the file `end` exists.
// usage: waits_in_its_timestep ordinary|replayable
#include <unistd.h>

#include <array>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <string>
#include <vector>

namespace {

void say(const gridcast::Communicator& world, const std::string& news) {
  std::cout << "rank " + std::to_string(world.rank()) + " " + news + "\n" << std::flush;
}

void wait_while(const std::string& file) {
  while (std::filesystem::exists(file)) usleep(10'000);
}

}  // namespace

int main(int /*count*/, char** words) {
  const bool replays = std::string(words[1]) == "replayable";
  gridcast::Communicator world = gridcast::join();
  say(world, "is process " + std::to_string(getpid()));
  const char* const process = std::getenv("GRIDCAST_PROCESS");  // NOLINT(concurrency-mt-unsafe)
  if (process != nullptr) wait_while(std::string("set-up-") + process);
  int step = 0;
  std::vector<int> field(500'000);
  const auto state = [&] { return gridcast::RankState{{"step", step}, {"field", field}}; };
  const auto work = [&] {
    for (std::array news{0}; news[0] == 0; ++step) {
      if (field.back() != world.rank() + step) gridcast::abort(7);
      gridcast::Outcome outcome = world.begin_timestep(
          state(), replays ? gridcast::replayable : gridcast::Timestep::ordinary);
      if (!outcome) return outcome;
      if (step == 2) say(world, "computes");
      if (step >= 2) wait_while("compute");
      usleep(10'000);
      news[0] = std::filesystem::exists("end") ? 1 : 0;
      outcome = world.broadcast(news, 0);
      if (!outcome) return outcome;
      ++field.back();
    }
    return world.save(state());
  };
  const gridcast::Outcome end = world.survive(
      state, [&] { field.back() = world.rank(); }, work);
  say(world, end ? "has finished" : end.message());
  return end ? 0 : 1;
}
