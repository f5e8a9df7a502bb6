// usage: finishes VICTIM FATE. Each process empties its rank's file, and writes a sum there before
// finish(). FATE is a `strike` for the process VICTIM, or what that does once finish() has
// returned: `dies`, or `fails` with 3. The victim `all` is every process.
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int /*count*/, char** arguments) {
  const std::string victim = arguments[1];
  const std::string fate = arguments[2];
  const char* const number = std::getenv("GRIDCAST_PROCESS");
  const std::string process = number != nullptr ? number : std::getenv("GRIDCAST_RANK");
  const bool is_victim = (victim == process || victim == "all") &&
                         std::filesystem::create_directory("struck-" + process);
  if (is_victim && fate == "dies-in-exit") std::atexit([] { std::raise(SIGKILL); });
  gridcast::JoinOptions options;
  if (is_victim && fate.find(':') != std::string::npos) options.settings["strike"] = fate;
  gridcast::Communicator world = gridcast::join(options);
  std::cout << "has a rank" << std::endl;
  const std::string file = "result-" + std::to_string(world.rank());
  std::ofstream(file).close();

  std::array<int, 1> mine{};
  const auto state = [&] { return gridcast::RankState{{"mine", mine}}; };
  const auto begin = [&] { mine[0] = world.rank() + 1; };
  const auto work = [&] {
    std::array<int, 1> sum{};
    gridcast::Outcome outcome = world.allreduce(mine, sum, gridcast::Op::sum);
    if (outcome) std::ofstream(file) << sum[0];
    return outcome;
  };
  const gridcast::Outcome end = world.survive(state, begin, work);
  if (!end) return std::cerr << end << '\n', 1;
  if (is_victim && fate == "dies") std::raise(SIGKILL);
  return is_victim && fate == "fails" ? 3 : 0;
}
