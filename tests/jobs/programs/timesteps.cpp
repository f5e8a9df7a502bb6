// Twelve timesteps, of which the even ones are replayable, or 11 if there is a file `declare`.
// Before timestep 6 it waits for as long as the file `hold` exists. timesteps_test.py has the same
// program in the other languages.
#include <array>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

using gridcast::Error;

int main() {
  gridcast::Communicator world = gridcast::join();
  int step = 0;
  std::array<int, 1> value{};
  const auto state = [&] { return gridcast::RankState{{"step", step}, {"value", value}}; };
  const auto say = [&](const char* word, int number) {
    if (world.rank() == 0) std::cout << word << ' ' << number << '.' << std::endl;
  };
  const auto work = [&] {
    say("from", step);
    for (; step < 12; ++step) {
      if (step == 6) say("holds", step);
      while (step == 6 && std::filesystem::exists("hold"))
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
      const bool declares = step % 2 == 0 || (step < 11 && std::filesystem::exists("declare"));
      gridcast::Outcome outcome = world.begin_timestep(
          state(), declares ? gridcast::replayable : gridcast::Timestep::ordinary);
      if (outcome.saved()) say("saved", step);
      if (outcome && step == 2 && world.finish().error() == Error::refused) say("refused", step);
      std::array<int, 1> total{};
      if (outcome) outcome = world.allreduce(value, total, gridcast::Op::sum);
      if (!outcome) return outcome;
      value[0] = (3 * value[0] + total[0] + step) % 100003;
    }
    say("result", value[0]);
    return gridcast::Outcome();
  };
  const auto begin = [&] { value[0] = world.rank(); };
  const gridcast::Outcome end = world.survive(state, begin, work);
  return end || end.error() == Error::stopped || end.error() == Error::moved ? 0 : 1;
}
