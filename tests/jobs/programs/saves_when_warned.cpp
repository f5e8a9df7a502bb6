// saves_when_warned SLOT exit|raise idle|calling
//
// On SIGTERM or SIGUSR1, the rank in SLOT of each node saves and ends in the given way. The others,
// which may be in a call that it never makes, save until the file `saved` exists.
#include <atomic>
#include <csignal>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <string>
#include <thread>

namespace {

std::atomic<int> warning = 0;

void nap() { std::this_thread::sleep_for(std::chrono::milliseconds(5)); }

}  // namespace

int main(int /*count*/, char** words) {
  if (std::filesystem::exists("saved")) return 1;  // It has been restarted.
  for (const int signal : {SIGTERM, SIGUSR1}) std::signal(signal, [](int it) { warning = it; });
  gridcast::Communicator world = gridcast::join();
  const bool is_first = world.rank() % 3 == std::stoi(words[1]);
  std::cout << "joined" << std::endl;
  if (!is_first && words[3] == std::string("calling") &&
      world.barrier().error() == gridcast::Error::none) {
    return 2;
  }
  while (warning == 0 || !(is_first || std::filesystem::exists("saved"))) nap();
  if (!is_first && world.barrier().error() != gridcast::Error::evicted) return 3;
  std::cout << "saved" << std::endl;
  if (words[2] == std::string("raise")) {
    std::signal(warning, SIG_DFL);
    std::raise(warning);
  }
  return 128 + warning;
}
